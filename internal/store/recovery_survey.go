package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/recoverypb"
)

const (
	// reportTimeout covers the replay of a WAL and the search for a leader.
	reportTimeout = 30 * time.Second
	// rejoinTimeout is how long a member that is leaving its Raft group may take to restart before it is left out.
	rejoinTimeout = 20 * time.Second
)

// survivor is a member that has answered.
type survivor struct {
	api.Member
	report *recoverypb.Report
	// salvage is nil for a member without its Raft state.
	salvage *backup.Header
}

// survey has the answers of all running members.
type survey struct {
	// members are those of the lost Raft group, sorted by name, as are survivors.
	members   []api.Member
	survivors []*survivor
}

// surveyMembers asks the configured members, and those that the answers name.
func (s *Store) surveyMembers(ctx context.Context) (*survey, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout+rejoinTimeout)
	defer cancel()
	deadline, answers, asked := time.Now().Add(rejoinTimeout), map[string]*survivor{}, map[string]bool{}
	for pending := s.config.Members; len(pending) > 0; {
		found, err := s.askMembers(ctx, pending)
		if err != nil {
			return nil, err
		}
		for index, member := range pending {
			if asked[member.Name] = true; found[index] != nil {
				answers[member.Name] = found[index]
			}
		}
		pending = nil
		for _, answer := range answers {
			membership := answer.report.GetMembership()
			for _, member := range decodeMembers(membership.GetPrevious()) {
				isRestarting := time.Now().Before(deadline) && slices.ContainsFunc(membership.GetNext(), func(next *recoverypb.Member) bool { return next.GetName() == member.Name })
				if answers[member.Name] == nil && (!asked[member.Name] || isRestarting) && !slices.ContainsFunc(pending, hasName(member.Name)) {
					pending = append(pending, member)
				}
			}
		}
		if len(pending) > 0 {
			_ = notify.Sleep(ctx, retryInterval)
		}
	}
	return newSurvey(answers)
}

func hasName(name string) func(api.Member) bool {
	return func(member api.Member) bool { return member.Name == name }
}

// askMembers returns nil for each absent member.
func (s *Store) askMembers(ctx context.Context, members []api.Member) ([]*survivor, error) {
	found := make([]*survivor, len(members))
	var group errgroup.Group
	for index, member := range members {
		group.Go(func() error {
			response, err := s.callMember(ctx, member, new(recoverypb.Request))
			if err != nil {
				if errors.Is(err, errMemberAbsent) {
					return ctx.Err()
				}
				return err
			}
			found[index] = &survivor{Member: member, report: response.GetReport()}
			if salvage := response.GetReport().GetSalvage(); len(salvage) > 0 {
				file, err := backup.NewReader(bytes.NewReader(salvage))
				found[index].salvage = &file.Header
				return err
			}
			return nil
		})
	}
	return found, group.Wait()
}

// newSurvey takes the membership from the answer with the latest state.
// That may have the addresses from before a move, so a survivor keeps the one at which it has answered.
func newSurvey(answers map[string]*survivor) (*survey, error) {
	all := new(survey)
	for _, answer := range answers {
		all.survivors = append(all.survivors, answer)
	}
	slices.SortFunc(all.survivors, func(a, b *survivor) int { return cmp.Compare(a.Name, b.Name) })
	base := all.selectBase()
	if base == nil {
		return nil, api.Errorf(api.CodeFailedPrecondition, "no running member has the Raft state of a realm; start the surviving nodes, or see `realmlog restore`")
	}
	result := &survey{members: decodeMembers(base.report.GetMembership().GetPrevious())}
	slices.SortFunc(result.members, func(a, b api.Member) int { return cmp.Compare(a.Name, b.Name) })
	for index := range result.members {
		member := &result.members[index]
		answer := answers[member.Name]
		if answer == nil {
			continue
		}
		if answer.PeerAddress != "" && answer.PeerAddress != member.PeerAddress {
			member.PeerAddress = answer.PeerAddress
			member.GRPCAddress, member.HTTPAddress = cmp.Or(answer.GRPCAddress, member.GRPCAddress), cmp.Or(answer.HTTPAddress, member.HTTPAddress)
		}
		answer.Member, result.survivors = *member, append(result.survivors, answer)
	}
	if !slices.Contains(result.survivors, base) {
		return nil, api.Errorf(api.CodeFailedPrecondition, "node %s has the latest state, but was removed from the realm; stop it, or salvage it", base.Name)
	}
	return result, nil
}

// selectMaximum returns the first survivor with a salvage that no other exceeds, or nil.
func (s *survey) selectMaximum(compare func(a, b *backup.Header) int) (best *survivor) {
	for _, candidate := range s.survivors {
		if candidate.salvage != nil && (best == nil || compare(candidate.salvage, best.salvage) > 0) {
			best = candidate
		}
	}
	return best
}

// selectBase returns the survivor that has applied the most, or nil.
func (s *survey) selectBase() *survivor {
	return s.selectMaximum(func(a, b *backup.Header) int {
		return cmp.Or(cmp.Compare(a.Manifest.OwnMark.Position, b.Manifest.OwnMark.Position), cmp.Compare(a.Manifest.MergeMark.Position, b.Manifest.MergeMark.Position))
	})
}

// selectLatestLog returns the survivor whose Raft log has every committed entry that any survivor has. A deposed leader can have more entries.
func (s *survey) selectLatestLog() *survivor {
	return s.selectMaximum(func(a, b *backup.Header) int {
		firstEnd, _ := a.End()
		secondEnd, _ := b.End()
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(firstEnd, secondEnd))
	})
}

func (s *survey) isRunning(name string) bool {
	return slices.ContainsFunc(s.survivors, func(found *survivor) bool { return found.Name == name })
}

// hasMajority reports whether most voters are survivors in one of states.
func (s *survey) hasMajority(states ...recoverypb.Report_State) bool {
	balance := 0
	for _, member := range s.members {
		index := slices.IndexFunc(s.survivors, func(found *survivor) bool { return found.Name == member.Name })
		switch {
		case member.Storage:
		case index >= 0 && slices.Contains(states, s.survivors[index].report.GetState()):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// isStarting reports whether a new Raft group exists, and can elect a leader.
func (s *survey) isStarting() bool {
	return slices.ContainsFunc(s.survivors, func(found *survivor) bool { return found.report.GetState() == recoverypb.Report_STATE_STARTING }) &&
		s.hasMajority(recoverypb.Report_STATE_STARTING, recoverypb.Report_STATE_LEFT, recoverypb.Report_STATE_INTACT)
}

func (s *survey) buildMembership() *recoverypb.Membership {
	var next []api.Member
	for _, found := range s.survivors {
		next = append(next, found.Member)
	}
	return &recoverypb.Membership{Previous: encodeMembers(s.members), Next: encodeMembers(next)}
}

// checkRecoverable returns the refusal of a recovery of the survivors, if any.
func (s *survey) checkRecoverable() error {
	base := s.selectBase()
	refuse := func(format string, arguments ...any) error {
		return api.Errorf(api.CodeFailedPrecondition, format, arguments...)
	}
	realm := base.salvage.Manifest.Realm
	switch {
	case s.hasMajority(recoverypb.Report_STATE_INTACT):
		return refuse("a majority of realm %q has its data, so it needs no recovery; start each other node, if need be with an empty directory, and see `realmlog status`", realm)
	case base.salvage.Manifest.IsSuperseded():
		return refuse("this data centre is fenced, because its standby takes over realm %q; promote the standby", realm)
	case !slices.ContainsFunc(s.survivors, func(found *survivor) bool { return !found.Storage }):
		return refuse("only storage nodes of realm %q are running; start a voter, if need be with an empty directory", realm)
	}
	for _, member := range s.members {
		if count := base.salvage.Manifest.CountSegments(member.Name); count > 0 && !s.isRunning(member.Name) {
			return refuse("node %s is not running, and %d segments of mirrors are placed on it; start it, if need be with an empty directory", member.Name, count)
		}
	}
	for _, found := range s.survivors {
		if found.salvage != nil && found.salvage.Manifest.Realm != realm {
			return refuse("node %s has realm %q and node %s has realm %q; stop the one that has missed a promotion", base.Name, realm, found.Name, found.salvage.Manifest.Realm)
		}
	}
	return nil
}
