package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/yamlfile"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/auditing"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/store"
)

// siteVariable in a template stands for the realm of an enrolled node.
const siteVariable = "{site}"

// enrollmentUser is the user in the audit record of a replacement. No real user can have that name.
const enrollmentUser = "$enrollment"

// NewEnrolledConfig returns the validated configuration of an enrolled node. It takes Realm, Node, Members, TLS, UsersFile
// and the default of DataDirectory from identity, and the other keys from the template in settings and then from the YAML overrides.
func NewEnrolledConfig(identity Config, settings *enrollmentpb.Settings, overrides []byte) (config Config, err error) {
	for _, content := range []string{settings.NodeTemplate, string(overrides)} {
		var document yaml.Node
		err := yaml.Unmarshal([]byte(content), &document)
		if err == nil && len(document.Content) > 0 {
			replaceSiteVariable(&document, identity.Realm)
			err = yamlfile.Decode(document.Content[0], &config)
		}
		if err != nil {
			return Config{}, err
		}
	}
	if config.Realm+config.Node+config.UsersFile != "" || config.Members != nil || config.TLS != nil || config.Enrollment != nil || config.Failover != nil {
		return Config{}, errors.New("an enrolled node cannot be given realm, node, members, tls, users_file, enrollment or failover")
	}
	config.Realm, config.Node, config.Members, config.TLS, config.UsersFile = identity.Realm, identity.Node, identity.Members, identity.TLS, identity.UsersFile
	config.DataDirectory = cmp.Or(config.DataDirectory, identity.DataDirectory)
	isHeadquarters := func(uplink Uplink) bool { return uplink.Realm == settings.Headquarters }
	if !slices.ContainsFunc(config.Uplinks, isHeadquarters) {
		config.Uplinks = slices.Insert(config.Uplinks, 0, Uplink{Realm: settings.Headquarters})
	}
	if uplink := &config.Uplinks[slices.IndexFunc(config.Uplinks, isHeadquarters)]; uplink.Addresses == nil {
		uplink.Addresses, uplink.StandbyAddresses = settings.Addresses, settings.StandbyAddresses
	}
	// One template serves all sites, so it may name this one among those to mirror.
	for index, uplink := range config.Uplinks {
		config.Uplinks[index].Mirrors = slices.DeleteFunc(uplink.Mirrors, func(origin string) bool { return origin == config.Realm })
	}
	config.ManagedBy = cmp.Or(config.ManagedBy, settings.Headquarters)
	if config.Builds.TrustedRealms == nil {
		config.Builds.TrustedRealms = []string{settings.Headquarters}
	}
	return config, config.validate()
}

func replaceSiteVariable(document *yaml.Node, realm string) {
	document.Value = strings.ReplaceAll(document.Value, siteVariable, realm)
	for _, child := range document.Content {
		replaceSiteVariable(child, realm)
	}
}

// describeEnrollment requires Enrollment.
func (c Config) describeEnrollment() (*enrollmentpb.Settings, error) {
	failover := c.describeFailover()
	return c.Enrollment.DescribeForMachines(cmp.Or(failover.Primary, c.Realm), failover.Addresses)
}

// validateEnrollment also builds the configuration of a site, so that a wrong template is found at headquarters.
func (c Config) validateEnrollment() error {
	if c.Enrollment == nil {
		return nil
	}
	if c.TLS == nil || c.Listen.Link == "" {
		return errors.New("enrollment requires tls and listen.link")
	}
	if err := c.Enrollment.Validate(); err != nil {
		return fmt.Errorf("enrollment: %w", err)
	}
	settings, err := c.describeEnrollment()
	if err == nil {
		_, err = NewEnrolledConfig(Config{Realm: "any-site", Node: c.Node, Members: c.Members, TLS: c.TLS, DataDirectory: c.DataDirectory}, settings, nil)
	}
	if err != nil {
		return fmt.Errorf("enrollment.site: %w", err)
	}
	return nil
}

// enrollmentLog implements enrollment.Log.
type enrollmentLog struct {
	*service.Service
	store *store.Store
}

func (l enrollmentLog) Commit(ctx context.Context, appends ...api.StreamAppend) error {
	return l.store.CommitExportRecords(ctx, appends...)
}

// openEnrollment requires the service, and must precede the first connection to the link port.
func (n *node) openEnrollment() error {
	config := n.config
	if config.Supervisor != nil {
		config.Supervisor.RecordStart()
	}
	if config.Enrollment == nil {
		return nil
	}
	settings, err := config.describeEnrollment()
	if err != nil {
		return err
	}
	excludedRealms := []string{config.Realm}
	if config.Failover != nil {
		excludedRealms = []string{config.Failover.Primary, config.Failover.Standby}
	}
	n.enrollment = enrollment.New(enrollment.Config{
		Realm: config.Realm, Node: config.Node, ExcludedRealms: excludedRealms, Settings: *config.Enrollment, MachineSettings: settings,
		Directory: filepath.Join(config.DataDirectory, "issuer"), Log: enrollmentLog{n.service, n.store}, Authority: n.authority,
		Now:         n.store.Consensus().Now,
		ListMembers: func() []api.Member { return slices.Concat(config.Members, n.store.Consensus().Status().Members) },
		IsMirrored: func(realm string) bool {
			_, isMirrored := n.store.View().Origin(realm)
			return isMirrored
		},
		ReadCommitTime: func(position api.Position) (time.Time, error) {
			return n.store.View().ReadCommitTime(config.Realm, position)
		},
		ListHistories: n.listHistories, FindLossPosition: n.findLossPosition, Revoke: n.revokeReplacedMachine, LoadRevocations: n.directory.LoadLog,
	})
	n.links.Security = n.authority.NodeSecurityWith(auth.AnonymousProtocol{Name: enrollment.ProtocolName, Serve: n.enrollment.ServeConn}, n.enrollment)
	return nil
}

func (n *node) listHistories() (histories []api.HistoryID, _ error) {
	lineage, err := n.store.View().Lineage(n.config.Realm)
	for _, incarnation := range lineage {
		histories = append(histories, incarnation.HistoryID())
	}
	return histories, err
}

func (n *node) findLossPosition() (api.Position, error) {
	view := n.store.View()
	lineage, lineageErr := view.Lineage(n.config.Realm)
	ancestors, err := view.ListAncestors()
	if err := cmp.Or(lineageErr, err); err != nil || len(lineage) == 0 {
		return 0, err
	}
	index := len(lineage) - 1
	for index > 0 && ancestors.IsWhole(lineage[index-1].HistoryID()) {
		index--
	}
	return lineage[index].Parent.Position, nil
}

func (n *node) findEnrolledTarget(ctx context.Context, target auth.RevocationTarget) (name string, lastIssueTime time.Time, _ error) {
	if n.enrollment == nil {
		return "", time.Time{}, nil
	}
	return n.enrollment.FindRevocationTarget(ctx, target)
}

func (n *node) revokeReplacedMachine(ctx context.Context, realm, name string) error {
	ctx = auth.WithPrincipal(ctx, &auth.Principal{Name: enrollmentUser})
	_, err := auditing.NewAdministration(n.directory, n.audit).RevokeCertificates(ctx, api.RevokeRequest{Realm: realm, Name: name, AllowUnknownRealm: true})
	return err
}

// connectEnrollment returns what the APIs serve.
func (n *node) connectEnrollment() api.Enrollment {
	if n.enrollment == nil {
		return enrollment.Disabled{Node: n.config.Node}
	}
	return access.NewEnrollment(auditing.NewEnrollment(n.enrollment, n.audit))
}
