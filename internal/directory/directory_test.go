package directory

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

func TestRevocationCoversEarlierCertificatesOfItsTargetOnly(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, stolen, neighbor, namesake := f.addNode("hq", "hq-1"), f.addNode("site-1", "a"), f.addNode("site-1", "b"), f.addNode("site-2", "a")
		f.revokeName(hq, "site-1", "a")
		require.ErrorContains(f, f.checkNode(hq, stolen), "is revoked")
		require.NoError(f, f.checkNode(hq, neighbor))
		require.NoError(f, f.checkNode(hq, namesake))
		f.advanceTime(time.Millisecond)
		stolen.files = f.issueCertificate("site-1", "a")
		require.NoError(f, f.checkNode(hq, stolen))

		serial := "0" + strings.ToUpper(f.readChain(neighbor.files)[0].SerialNumber.Text(16))
		_, err := hq.RevokeCertificates(f.Context(), api.RevokeRequest{Realm: "site-1", Name: "b", Serial: serial})
		require.NoError(f, err)
		require.ErrorContains(f, f.checkNode(hq, neighbor), "is revoked")
		f.revokeName(hq, "site-2", "")
		require.ErrorContains(f, f.checkNode(hq, namesake), "is revoked")
	})
}

func TestNodeRefusesItsOwnRevokedCertificate(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, site := f.addNode("hq", "hq-1"), f.addNode("site-1", "a")
		f.revokeName(hq, "site-1", "a")
		_, synchronized := f.connectNodes(site, hq, time.Second)
		<-synchronized
		require.ErrorContains(f, f.checkNode(site, site), "is revoked")
	})
}

func TestRevokingANodeOfADataCentreCoversBothOfItsCertificates(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, asStandby, asPrimary := f.addNode("hq", "hq-1"), f.addNode("standby", "standby-1"), f.addNode("hq", "standby-1")
		f.revokeName(hq, "standby", "standby-1")
		require.Error(f, f.checkNode(hq, asStandby))
		require.Error(f, f.checkNode(hq, asPrimary))
	})
}

func TestRecordsOutliveTheCertificateOfTheirSigner(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		leader, stolen, site := f.addNode("hq", "hq-1"), f.addNode("hq", "hq-2"), f.addNode("site-1", "a")
		f.connectNodes(site, leader, 0)
		f.revokeName(stolen, "site-9", "")
		f.revokeName(leader, "hq", "hq-2")
		f.advanceTime(2 * maintenanceInterval)

		replacement := f.addNode("site-1", "b")
		f.connectNodes(replacement, leader, 0)
		f.advanceTime(time.Second)
		require.NotNil(f, replacement.findRecord(revocationPrefix+"site-9//"))

		// The thief's copy of the node has a log of its own, and has not seen its revocation.
		leader.stop()
		stolen.stop()
		f.advanceTime(0)
		f.truncateLog(0)
		stolen.disk = vfs.NewMemory()
		f.startNode(stolen)
		_, err := stolen.AddUser(f.Context(), api.AddUserRequest{Name: "thief", Realms: []string{"*"}})
		require.NoError(f, err)
		_, synchronized := f.connectNodes(site, stolen, 0)
		<-synchronized
		require.Nil(f, site.findRecord(userPrefix+"thief"))
	})
}

func TestRevocationListOfTheCAReachesAnOpenConnection(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, site, peer, stolen := f.addNode("hq", "hq-1"), f.addNode("site-1", "a"), f.addNode("site-1", "b"), f.addNode("site-1", "c")
		f.connectNodes(site, hq, 0)
		f.connectNodes(peer, site, 0)
		f.advanceTime(time.Second)
		require.NoError(f, f.issuer.Revoke(nil, "site-1/c"))
		require.NoError(f, hq.authority.Reload())
		f.advanceTime(time.Second)
		require.ErrorContains(f, f.checkNode(peer, stolen), "is revoked")
	})
}

func TestTrafficFollowsTheChangesForARealm(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, site := f.addNode("hq", "hq-1"), f.addNode("site-1", "a")
		for index := range 300 {
			f.revokeName(hq, "site-9", fmt.Sprint(index))
		}
		countBytes := func(action func()) int64 {
			f.sentBytes.Store(0)
			action()
			f.advanceTime(time.Minute)
			return f.sentBytes.Load()
		}
		var cut func()
		connect := func() { cut, _ = f.connectNodes(site, hq, 0) }
		allBytes := countBytes(connect)
		require.Zero(f, countBytes(func() {}))
		require.Zero(f, countBytes(func() {
			_, err := hq.AddUser(f.Context(), api.AddUserRequest{Name: "other", Realms: []string{"site-2"}})
			require.NoError(f, err)
		}))
		changeBytes := countBytes(func() { f.revokeName(hq, "site-8", "") })
		cut()
		reconnectionBytes := countBytes(connect)
		cut()
		f.revokeName(hq, "site-7", "")
		missedBytes := countBytes(connect)
		f.Logf("all %d, one change %d, reconnection %d, with a missed change %d", allBytes, changeBytes, reconnectionBytes, missedBytes)
		require.Less(f, max(changeBytes, reconnectionBytes, missedBytes), allBytes/5)
		require.NotNil(f, site.findRecord(revocationPrefix+"site-7//"))
	})
}

func TestPasswordIsAcknowledgedOnlyOnceAMajorityHasSavedIt(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, peer := f.addNode("hq", "hq-1"), f.addNode("hq", "hq-2")
		f.connectNodes(hq, peer, time.Second)
		peer.disk.SetCapacity(1)
		_, err := hq.addUser("a", "hash", "hq")
		require.Equal(f, api.CodeOutcomeUnknown, api.CodeOf(err))
		require.True(f, peer.enforcesUser(userPrefix+"a"), "a full disk delays no change")

		peer.disk.SetCapacity(1 << 20)
		_, err = hq.addUser("b", "hash", "hq")
		require.NoError(f, err)
		_, saved, err := readFile(peer.disk, "/"+FileName)
		require.NoError(f, err)
		require.Equal(f, []string{"hash", "hash"}, []string{saved[0].passwordBcrypt, saved[1].passwordBcrypt})
	})
}

func TestDamagedFileIsIgnored(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, site := f.addNode("hq", "hq-1"), f.addNode("site-1", "a")
		f.connectNodes(site, hq, 0)
		f.revokeName(hq, "site-9", "")
		f.advanceTime(time.Second)
		site.stop()
		content, err := vfs.ReadFile(site.disk, "/"+FileName)
		require.NoError(f, err)
		require.NoError(f, vfs.WriteFileAtomic(site.disk, "/"+FileName, []byte(strings.Replace(string(content), "site-9", "site-1", 1))))
		f.startNode(site)
		require.Empty(f, site.listRecords())
	})
}

func TestRequestIsIdempotentByItsID(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		first, second := f.addNode("hq", "hq-1"), f.addNode("hq", "hq-2")
		addition := api.AddUserRequest{ID: "1", Name: "a", Realms: []string{"hq"}, Token: auth.GenerateToken()}
		for _, node := range []*testNode{first, second} {
			_, err := node.AddUser(f.Context(), addition)
			require.NoError(f, err)
		}
		addition.ID = "2"
		_, err := second.AddUser(f.Context(), addition)
		require.Equal(f, api.CodeFailedPrecondition, api.CodeOf(err))
		addition.Name = "b"
		_, err = second.AddUser(f.Context(), addition)
		require.ErrorContains(f, err, "same token")
		for _, node := range []*testNode{first, second} {
			_, err := node.RemoveUser(f.Context(), api.RemoveUserRequest{ID: "3", Name: "a"})
			require.NoError(f, err)
		}
		require.Len(f, f.listEvents(), 2)
	})
}

func TestInvalidUserIsRefused(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq := f.addNode("hq", "hq-1")
		for _, request := range []api.AddUserRequest{
			{Name: "a"},
			{Name: "a/b", Realms: []string{"hq"}},
			{Name: "a", Realms: []string{""}},
			{Name: "a", Realms: []string{"site-["}},
			{Name: "a", Realms: []string{"hq"}, Grants: []string{"read:site-1"}},
			{Name: "a", Realms: []string{"hq"}, Token: "guessable"},
			{Name: "a", Realms: []string{"site-*"}, Password: "short"},
			{Name: "a", Realms: []string{"hq"}, Password: strings.Repeat("x", 100)},
		} {
			_, err := hq.AddUser(f.Context(), request)
			require.Equal(f, api.CodeInvalidArgument, api.CodeOf(err), "%+v: %v", request, err)
		}
		require.Empty(f, f.listEvents())
	})
}

func TestMostSpecificLinkSettingApplies(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, site := f.addNode("hq", "hq-1"), f.addNode("site-1", "a")
		f.connectNodes(site, hq, 0)
		patterns := []string{"site-1", "site-*", "*"}
		for index, pattern := range patterns {
			setting := api.LinkSetting{Realms: pattern, UploadMbitPerSecond: float64(index + 1), DownloadMbitPerSecond: float64(index + 11)}
			_, err := hq.SetLinkSetting(f.Context(), api.SetLinkRequest{LinkSetting: setting})
			require.NoError(f, err)
		}
		page, err := hq.ListLinkSettings(f.Context(), api.PageRequest{After: "*", Limit: 1})
		require.NoError(f, err)
		require.Equal(f, api.LinkSettingList{LinkSettings: []api.LinkSetting{{Realms: "site-*", UploadMbitPerSecond: 2, DownloadMbitPerSecond: 12}}, Next: "site-*"}, page)
		for index, pattern := range patterns {
			f.advanceTime(time.Second)
			upload, _ := site.FindSendLimit("hq")
			download, _ := hq.FindSendLimit("site-1")
			require.Equal(f, []float64{float64(index + 1), float64(index + 11)}, []float64{upload, download})
			_, err := hq.SetLinkSetting(f.Context(), api.SetLinkRequest{LinkSetting: api.LinkSetting{Realms: pattern}, Remove: true})
			require.NoError(f, err)
		}
		f.advanceTime(time.Second)
		_, found := site.FindSendLimit("hq")
		require.False(f, found)
	})
}

func (n *testNode) authenticateToken(token string) error {
	_, release, err := n.authority.Authenticate(n.ctx, auth.Credentials{Authorization: "Bearer " + token})
	if err == nil {
		release()
	}
	return err
}

func TestRestoreRevivesNoCredentialOfAUserOfHeadquarters(t *testing.T) {
	for _, realm := range []string{"hq", "standby"} {
		runFleetTest(t, func(f *testFleet) {
			hq, site := f.addNode("hq", "hq-1"), f.addNode("site-1", "a")
			addUser := func(name string) (token string) {
				token = auth.GenerateToken()
				_, err := hq.AddUser(f.Context(), api.AddUserRequest{Name: name, Realms: []string{realm}, Token: token, Replace: true})
				require.NoError(f, err)
				return token
			}
			oldTokens := []string{addUser("removed"), addUser("replaced"), addUser("readded")}
			unchangedToken := addUser("unchanged")
			backupEventCount := len(f.listEvents())
			for _, name := range []string{"removed", "readded"} {
				_, err := hq.RemoveUser(f.Context(), api.RemoveUserRequest{Name: name})
				require.NoError(f, err)
			}
			newTokens := []string{addUser("replaced"), addUser("readded")}
			f.connectNodes(site, hq, 0)
			f.advanceTime(time.Second)
			require.Nil(f, site.findRecord(userPrefix+"unchanged"))
			listed, err := site.ListUsers(f.Context(), api.PageRequest{})
			require.NoError(f, err)
			require.Empty(f, listed.Users)

			hq.stop()
			f.advanceTime(0)
			f.truncateLog(backupEventCount)
			hq.disk = vfs.NewMemory()
			f.startNode(hq)
			f.connectNodes(site, hq, 0)
			f.advanceTime(time.Second)
			for index, token := range oldTokens {
				require.Equal(f, api.CodeUnauthenticated, api.CodeOf(hq.authenticateToken(token)), "old token %d", index)
			}
			for _, token := range append(newTokens, unchangedToken) {
				require.NoError(f, hq.authenticateToken(token))
				require.Error(f, site.authenticateToken(token))
			}
		})
	}
}
