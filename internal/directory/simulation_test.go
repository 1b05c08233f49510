package directory

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
)

// simulation changes the fleet at random while connections, nodes, disks and the log of headquarters fail, and a stolen site forges records.
type simulation struct {
	*testFleet
	random *rand.Rand
	pairs  [][2]*testNode
	cuts   map[[2]*testNode]func()
	// versions has what each node has enforced since its disk was last empty.
	versions map[*testNode]map[string]int64
	// passwordRealms has the patterns of the user version to which each password belongs.
	passwordRealms map[string][]string
}

func TestRecordsConvergeAndNeverRollBack(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFleetTest(t, func(f *testFleet) {
				s := newSimulation(f, seed)
				for range 150 {
					s.runStep()
					s.advanceTime(time.Duration(s.random.IntN(400)) * time.Millisecond)
					s.checkNodes()
				}
				s.checkConvergence()
			})
		})
	}
}

func newSimulation(f *testFleet, seed uint64) *simulation {
	s := &simulation{
		testFleet: f, random: rand.New(rand.NewPCG(seed, 0)), cuts: map[[2]*testNode]func(){},
		versions: map[*testNode]map[string]int64{}, passwordRealms: map[string][]string{},
	}
	hq := []*testNode{f.addNode("hq", "hq-1"), f.addNode("hq", "hq-2"), f.addNode("hq", "hq-3")}
	s.pairs = [][2]*testNode{{hq[0], hq[1]}, {hq[1], hq[2]}, {hq[2], hq[0]}, {f.addNode("standby", "standby-1"), hq[0]}}
	for index, realm := range []string{"site-1", "site-2", "site-3"} {
		carrier := f.addNode(realm, realm+"-1")
		s.pairs = append(s.pairs, [2]*testNode{carrier, hq[index]}, [2]*testNode{f.addNode(realm, realm+"-2"), carrier})
	}
	s.pairs = append(s.pairs, [2]*testNode{s.pairs[4][0], s.pairs[6][0]})
	return s
}

func pickItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

func (s *simulation) connectPair(pair [2]*testNode) {
	if cut := s.cuts[pair]; cut != nil {
		cut()
	}
	s.cuts[pair], _ = s.connectNodes(pair[0], pair[1], time.Duration(s.random.IntN(300))*time.Millisecond)
}

func (s *simulation) restartNode(node *testNode, isWiped bool) {
	node.stop()
	s.advanceTime(0)
	if node.disk = node.disk.Crash(s.random); isWiped {
		node.disk = vfs.NewMemory()
		delete(s.versions, node)
	}
	s.startNode(node)
}

func (s *simulation) runStep() {
	hq, name := pickItem(s.random, s.nodes[:3]...), pickItem(s.random, "a", "b", "c")
	pattern := pickItem(s.random, "site-*", "site-1", "site-2", "site-3", "hq")
	var err error
	switch choice := s.random.IntN(100); {
	case choice < 35:
		s.connectPair(pickItem(s.random, s.pairs...))
	case choice < 45:
		if cut := s.cuts[pickItem(s.random, s.pairs...)]; cut != nil {
			cut()
		}
	case choice < 53:
		s.restartNode(pickItem(s.random, s.nodes...), choice >= 50)
	case choice < 56:
		s.restoreHeadquarters()
	case choice < 61:
		s.forgeRecord(pickItem(s.random, s.nodes[4:]...), name)
	case choice < 71:
		_, err = hq.RevokeCertificates(hq.ctx, api.RevokeRequest{Realm: "site-1", Name: name})
	case choice < 87:
		password := fmt.Sprint("hash ", len(s.passwordRealms))
		s.passwordRealms[password] = []string{pattern}
		_, err = hq.addUser(name, password, pattern)
	case choice < 94:
		_, err = hq.RemoveUser(hq.ctx, api.RemoveUserRequest{Name: name})
	default:
		_, err = hq.SetLinkSetting(hq.ctx, api.SetLinkRequest{LinkSetting: api.LinkSetting{Realms: pattern, UploadMbitPerSecond: float64(choice)}})
	}
	require.Contains(s, []api.Code{"", api.CodeNotFound, api.CodeOutcomeUnknown}, api.CodeOf(err), err)
}

func (s *simulation) restoreHeadquarters() {
	for _, node := range s.nodes[:3] {
		node.stop()
	}
	s.advanceTime(0)
	s.truncateLog(s.random.IntN(len(s.listEvents()) + 1))
	for _, node := range s.nodes[:3] {
		s.restartNode(node, true)
	}
}

// forgeRecord sends an admin to every node that thief is connected to, with its own signature or with a copied one.
func (s *simulation) forgeRecord(thief *testNode, name string) {
	entry := &pb.Entry{Version: math.MaxInt64, Value: &pb.Entry_User{User: &pb.User{Name: name, Realms: []string{"*"}, Grants: []string{"admin"}}}}
	encoded, err := proto.Marshal(entry)
	require.NoError(s, err)
	forged, _ := thief.signRecord(record{key: formatKey(entry), entry: entry, encoded: encoded}, time.Now())
	if records := thief.listRecords(); len(records) > 0 && s.random.IntN(2) == 0 {
		genuine := slices.MinFunc(records, compareRecords)
		forged.signer, forged.signature, forged.signingTime = genuine.signer, genuine.signature, genuine.signingTime
	}
	thief.mutex.Lock()
	defer thief.mutex.Unlock()
	for open := range thief.sessions {
		open.queueView(forged)
	}
}

func (s *simulation) checkNodes() {
	for _, node := range s.nodes {
		versions := map[string]int64{}
		for _, r := range node.listRecords() {
			versions[r.key] = r.entry.Version
			require.NotEqual(s, int64(math.MaxInt64), r.entry.Version, "%s has a forged record", node.identity.Node)
			if realm := node.identity.Realm; r.passwordBcrypt != "" && realm != "hq" && realm != "standby" {
				require.True(s, api.MatchRealm(s.passwordRealms[r.passwordBcrypt], realm), "%s has a password of other realms", node.identity.Node)
			}
		}
		for key, version := range s.versions[node] {
			require.GreaterOrEqual(s, versions[key], version, "%s has rolled back %s", node.identity.Node, key)
		}
		s.versions[node] = versions
	}
	for _, event := range s.listEvents() {
		require.NotContains(s, string(event.Data), "hash ")
	}
}

// checkConvergence requires that every node enforces the latest version of each record that any node still has.
func (s *simulation) checkConvergence() {
	s.advanceTime(2 * maintenanceInterval)
	latest := map[string]*record{}
	for _, node := range s.nodes {
		for _, r := range node.listRecords() {
			if current := latest[r.key]; current == nil || r.entry.Version > current.entry.Version || r.entry.Version == current.entry.Version && r.passwordBcrypt != "" {
				latest[r.key] = r
			}
		}
	}
	for _, pair := range s.pairs {
		s.connectPair(pair)
	}
	s.advanceTime(10 * time.Second)
	s.checkNodes()
	require.NotEmpty(s, latest)
	for _, node := range s.nodes {
		realm := node.identity.Realm
		for _, key := range slices.Sorted(maps.Keys(latest)) {
			expected, actual := latest[key], node.findRecord(key)
			isUser := api.MatchRealm(expected.entry.GetUser().GetRealms(), strings.Replace(realm, "standby", "hq", 1))
			require.Equal(s, isUser, node.enforcesUser(key), "%s at %s", key, node.identity.Node)
			if isUser || realm == "hq" || realm == "standby" || expected.entry.GetRevocation() != nil || api.MatchRealm([]string{expected.entry.GetLinkSetting().GetRealms()}, realm) {
				require.NotNil(s, actual, "%s at %s", key, node.identity.Node)
				require.Equal(s, []any{expected.encoded, expected.passwordBcrypt}, []any{actual.encoded, actual.passwordBcrypt}, "%s at %s", key, node.identity.Node)
			}
		}
	}
	leader := s.nodes[0]
	require.NoError(s, leader.withLog(leader.ctx, false, func() error {
		for key, expected := range latest {
			require.Equal(s, expected.entry.Version, leader.log.versions[key], "the next backup has %s", key)
		}
		return nil
	}))
}
