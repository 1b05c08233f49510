package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// Sources of a restore.
const (
	fromFileAndCopies = "a file and the copies"
	fromFileAlone     = "a file alone"
	fromOldFile       = "an earlier file alone"
	fromMirror        = "a mirror"
)

// operator destroys realms, restores them with the command line, and resolves the forks.
type operator struct {
	*injector
	clients         map[string]*client.Client
	backupDirectory string
	// backups has the paths of all files by realm.
	backups map[string][]string
}

// restoration is one restore of one realm.
type restoration struct {
	*operator
	checker.Restore
	realm  *fleet.Realm
	random *rand.Rand
	source string
	// holder is the linked realm with an unfiltered copy, in which the operator has seen copyPosition.
	holder       string
	copyPosition api.Position
	// salvagePath, if set, is a backup that is replaced with the log of the last surviving node.
	salvagePath string
}

// newRestoreSource returns a source that restores one realm, or several before any fork is resolved.
func (i *injector) newRestoreSource() faultSource {
	o := &operator{injector: i, clients: map[string]*client.Client{}, backupDirectory: i.t.TempDir(), backups: map[string][]string{}}
	for _, realm := range i.local.Realms() {
		o.clients[realm.Name] = i.local.NewClient(realm.Name)
	}
	return func(ctx context.Context, random *rand.Rand) error {
		sources := []string{fromFileAndCopies, fromFileAlone, fromMirror, fromMirror}
		if random.IntN(4) == 0 {
			sources = append(sources, fromOldFile)
		}
		for index := range traffic.ChooseItem(random, 1, 1, 2, 3) {
			r := &restoration{operator: o, realm: traffic.ChooseItem(random, i.local.Realms()...), source: traffic.ChooseItem(random, sources...), random: traffic.DeriveRandom(random)}
			if err := callWithTimeout(ctx, i.settleTimeout, func(ctx context.Context) error { return r.replaceRealm(ctx, index == 0) }); err != nil {
				return fmt.Errorf("restore %s from %s: %w", r.realm.Name, r.source, err)
			}
			// A mirror may now be forked or absent.
			sources = sources[:2]
			sleepRandomly(ctx, random, 100*time.Millisecond, 3*time.Second)
		}
		return callWithTimeout(ctx, i.settleTimeout, func(ctx context.Context) error { return o.resolveForks(ctx, random) })
	}
}

// excludeRestores keeps a fault of workers from overlapping a restore of their realm, which restarts them.
func (r realmInjector) excludeRestores(inject faultSource) faultSource {
	if !r.hasClass(classRestore) {
		return inject
	}
	return func(ctx context.Context, random *rand.Rand) error {
		defer r.lockRealm(r.realm)()
		return inject(ctx, random)
	}
}

func (o *operator) runCommand(ctx context.Context, endpoints []string, result any, arguments ...string) error {
	command := harness.NewCommand(ctx, o.t, append(arguments, "--json", "--endpoint="+strings.Join(endpoints, ","))...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%v at %s: %w: %s", arguments, endpoints, err, &stderr)
	}
	return json.Unmarshal(output, result)
}

func (o *operator) readLastEvent(ctx context.Context, realm string, request api.ReadEventsRequest) (last api.Event, _ error) {
	request.Backward, request.Limit = true, 1
	for event, err := range api.ReplayEvents(ctx, o.clients[realm], request) {
		return event, err
	}
	return last, fmt.Errorf("realm %s has no event for %+v", realm, request)
}

// waitForPosition returns the end of origin at realm, once that is at least minPosition.
func (o *operator) waitForPosition(ctx context.Context, realm, origin string, minPosition api.Position) (position api.Position, _ error) {
	err := fleet.Poll(ctx, func() error {
		last, err := o.readLastEvent(ctx, realm, api.ReadEventsRequest{Realm: origin, MinPosition: minPosition})
		position = max(last.Position, minPosition)
		return err
	})
	return position, err
}

// replaceRealm relies on the copies only if hasCurrentCopies.
func (r *restoration) replaceRealm(ctx context.Context, hasCurrentCopies bool) error {
	defer r.lockRealm(r.realm)()
	r.Realm, r.holder = r.realm.Name, fleet.HQ
	if r.Realm == fleet.HQ {
		r.holder = standby
	}
	arguments, err := r.prepareSource(ctx)
	if err != nil {
		return err
	}
	isCutOff := r.random.IntN(2) == 0
	isDrained := hasCurrentCopies && !isCutOff && r.random.IntN(2) == 0
	if err := r.session.WaitForAcknowledgement(ctx, r.Realm); err != nil {
		return err
	}
	if hasCurrentCopies && r.Workers > 0 {
		if err := r.session.BuildSeparatePipeline(ctx); err != nil {
			return err
		}
	}
	sleepRandomly(ctx, r.random, 2*time.Second)
	r.Start = r.session.Elapsed()
	defer r.beginFault(checker.Fault{RealmWithoutMajority: r.Realm}, "realm %s: restore from %s (cut off: %t, drained: %t)", r.Realm, r.source, isCutOff, isDrained)()
	if err := r.destroyRealm(ctx, hasCurrentCopies, isCutOff, isDrained); err != nil {
		return err
	}
	err = r.runRestore(ctx, arguments)
	r.End = r.session.Elapsed()
	r.session.RecordRestore(r.Restore)
	for _, worker := range r.realm.Workers {
		err = errors.Join(err, worker.Start())
	}
	return err
}

// prepareSource takes a backup, and returns the arguments that select the source.
func (r *restoration) prepareSource(ctx context.Context) (arguments []string, err error) {
	if r.source == fromMirror {
		return []string{"--from-mirror=" + strings.Join(r.local.Realm(r.holder).Endpoints(), ",")}, nil
	}
	if earlier := r.backups[r.Realm]; r.source == fromOldFile && earlier != nil {
		r.IsOutdated = true
		return []string{traffic.ChooseItem(r.random, earlier...), "--ignore-copies=*"}, nil
	}
	if r.RequiredPosition, err = r.waitForPosition(ctx, r.Realm, r.Realm, 0); err != nil {
		return nil, err
	}
	arguments = []string{filepath.Join(r.backupDirectory, fmt.Sprint(r.Realm, ".", len(r.backups[r.Realm])))}
	r.backups[r.Realm] = append(r.backups[r.Realm], arguments[0])
	selection := "--realm=" + traffic.ChooseItem(r.random, "", "", r.Realm)
	if r.source != fromFileAndCopies {
		arguments = append(arguments, "--ignore-copies=*")
	} else if r.random.IntN(3) == 0 {
		r.salvagePath = arguments[0]
	}
	return arguments, fleet.Poll(ctx, func() error {
		return r.runCommand(ctx, r.realm.Endpoints(), new(any), "backup", arguments[0], selection)
	})
}

// destroyRealm restarts all nodes with empty disks. With isDrained, the copies have every acknowledged event of a chain.
func (r *restoration) destroyRealm(ctx context.Context, hasCurrentCopies, isCutOff, isDrained bool) (err error) {
	var minPosition api.Position
	if isDrained {
		defer r.session.PauseChains()()
		if minPosition, err = r.waitForPosition(ctx, r.Realm, r.Realm, 0); err != nil {
			return err
		}
	}
	if hasCurrentCopies && (r.source == fromMirror || r.source == fromFileAndCopies) {
		r.copyPosition, err = r.waitForPosition(ctx, r.holder, r.Realm, minPosition)
	}
	if isCutOff {
		err = errors.Join(err, r.setUplinks(linkproxy.StateCut), r.session.WaitForAcknowledgement(ctx, r.Realm))
		sleepRandomly(ctx, r.random, 2*time.Second)
	}
	for _, worker := range r.realm.Workers {
		worker.Kill()
	}
	if r.salvagePath != "" {
		err = errors.Join(err, r.salvageLastNode(ctx))
	}
	err = errors.Join(err, killNodes(r.realm.Nodes...), r.setUplinks(linkproxy.StateUp))
	for _, node := range r.realm.Nodes {
		err = errors.Join(err, os.RemoveAll(node.DataDirectory), node.Start())
	}
	return err
}

func (r *restoration) salvageLastNode(ctx context.Context) error {
	nodes := shuffleItems(r.random, r.realm.Nodes)
	return errors.Join(killNodes(nodes[1:]...), nodes[0].WaitForStatus(ctx, func(status api.Status) error {
		r.RequiredPosition = status.Position
		return r.runCommand(ctx, []string{nodes[0].GRPCAddress}, new(any), "backup", r.salvagePath, "--overwrite", "--no-discovery", "--stale", "--realm="+r.Realm)
	}))
}

func (r *restoration) setUplinks(state linkproxy.State) (err error) {
	for _, site := range r.local.Sites() {
		if r.Realm == fleet.HQ || site == r.realm {
			err = errors.Join(err, site.Uplink().SetState(state))
		}
	}
	return err
}

// runRestore repeats the command until the realm is bootstrapped. It may kill nodes during the first attempt.
func (r *restoration) runRestore(ctx context.Context, arguments []string) error {
	var kills errgroup.Group
	random := traffic.DeriveRandom(r.random)
	var result api.Incarnation
	err := waitForNodes(ctx, r.realm, func(api.Status) error { return nil })
	kills.Go(func() error { return r.restartRandomNodes(ctx, random, r.realm) })
	err = errors.Join(err, fleet.Poll(ctx, func() error {
		err := r.runCommand(ctx, r.realm.Endpoints(), &result, append([]string{"restore", "--yes"}, arguments...)...)
		if err != nil && strings.Contains(err.Error(), "already founded") {
			return nil
		}
		return err
	}))
	r.t.Logf("realm %s: restored as %+v", r.Realm, result)
	isSilent := func(found api.LogCopy) bool { return found.Realm == r.holder && found.State == api.CopyNoAnswer }
	// A holder may fail to answer only while it has no majority.
	if r.source == fromMirror || !r.hasClass(classOutage) || result.ID != "" && !slices.ContainsFunc(result.Copies, isSilent) {
		r.RequiredPosition = max(r.RequiredPosition, r.copyPosition)
	}
	return errors.Join(err, kills.Wait(), waitForNodes(ctx, r.realm, fleet.CheckReady))
}

func waitForNodes(ctx context.Context, realm *fleet.Realm, check func(api.Status) error) (err error) {
	for _, node := range realm.Nodes {
		err = errors.Join(err, node.WaitForStatus(ctx, check))
	}
	return err
}

// restartRandomNodes kills none, one or all nodes of realm after a short time, and starts them again. The caller has locked realm.
func (o *operator) restartRandomNodes(ctx context.Context, random *rand.Rand, realm *fleet.Realm) error {
	nodes := shuffleItems(random, realm.Nodes)[:traffic.ChooseItem(random, 0, 1, len(realm.Nodes))]
	if len(nodes) == 0 || !o.hasClass(classKill) {
		return nil
	}
	sleepRandomly(ctx, random, 100*time.Millisecond, 300*time.Millisecond, time.Second)
	defer o.beginFault(checker.Fault{RealmWithoutMajority: realm.Name}, "realm %s: kill %d nodes during a command", realm.Name, len(nodes))()
	err := killNodes(nodes...)
	for _, node := range nodes {
		err = errors.Join(err, node.Start())
	}
	return err
}

// resolveForks returns once every mirror has the latest history of its origin.
func (o *operator) resolveForks(ctx context.Context, random *rand.Rand) error {
	for _, realm := range o.local.Realms() {
		for _, origin := range o.local.Realms() {
			if realm == origin || realm.Name != fleet.HQ && realm.Name != standby && origin.Name != fleet.HQ {
				continue
			}
			if err := fleet.Poll(ctx, func() error { return o.resolveFork(ctx, random, realm, origin.Name) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolveFork returns nil if realm mirrors the latest history of origin. Otherwise it resolves the fork, if realm reports one.
func (o *operator) resolveFork(ctx context.Context, random *rand.Rand, realm *fleet.Realm, origin string) error {
	request := api.ReadEventsRequest{Realm: origin, Filter: api.Filter{StreamPrefix: origin + "/$realm"}}
	latest, err := o.readLastEvent(ctx, origin, request)
	mirrored, mirrorErr := o.readLastEvent(ctx, realm.Name, request)
	if err != nil || mirrored.ID == latest.ID {
		return err
	}
	status, err := o.clients[realm.Name].Status(ctx)
	mirror := fleet.FindMirrorStatus(status, origin)
	if mirror.Fork != "" {
		defer o.lockRealm(realm)()
		defer o.beginFault(checker.Fault{}, "realm %s: resolve the fork of %s", realm.Name, origin)()
		err = runConcurrently([]func() error{
			func() error { return o.restartRandomNodes(ctx, random, realm) },
			func() error {
				return o.runCommand(ctx, realm.Endpoints(), new(any), "fork", "resolve", origin, "--yes")
			},
		})
		err = errors.Join(err, waitForNodes(ctx, realm, fleet.CheckReady))
	}
	return errors.Join(err, mirrorErr, fmt.Errorf("realm %s does not mirror the latest history of %s: %+v, links %+v", realm.Name, origin, mirror, status.Links))
}
