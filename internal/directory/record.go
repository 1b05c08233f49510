package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
)

// The prefixes of keys.
const (
	revocationPrefix  = "revocation/"
	userPrefix        = "user/"
	linkSettingPrefix = "link/"
)

// record is a decoded pb.Record. It is immutable.
type record struct {
	key     string
	entry   *pb.Entry
	encoded []byte

	signingTime int64
	signature   []byte
	signer      *signer

	passwordBcrypt string
}

// signer is the certificate chain of a node, shared by the records of a batch.
type signer struct {
	certificates [][]byte
	parseChain   func() ([]*x509.Certificate, error)
}

func newSigner(certificates [][]byte) *signer {
	return &signer{certificates: certificates, parseChain: sync.OnceValues(func() ([]*x509.Certificate, error) {
		if len(certificates) == 0 {
			return nil, errors.New("the record is not signed")
		}
		return x509.ParseCertificates(slices.Concat(certificates...))
	})}
}

// formatKey returns "" for a kind of entry that this release does not know.
func formatKey(entry *pb.Entry) string {
	switch value := entry.Value.(type) {
	case *pb.Entry_Revocation:
		return revocationPrefix + value.Revocation.Realm + "/" + value.Revocation.Name + "/" + value.Revocation.Serial
	case *pb.Entry_User:
		return userPrefix + value.User.Name
	case *pb.Entry_LinkSetting:
		return linkSettingPrefix + value.LinkSetting.Realms
	}
	return ""
}

func (r *record) formatSignedMessage() []byte {
	return pb.FormatSignedMessage(r.encoded, r.signingTime)
}

func computeCommitment(passwordBcrypt string) []byte {
	commitment := sha256.Sum256([]byte(passwordBcrypt))
	return commitment[:]
}

// compareRecords orders the records of one key, apart from their passwords.
func compareRecords(a, b *record) int {
	return cmp.Or(cmp.Compare(a.entry.Version, b.entry.Version), bytes.Compare(a.encoded, b.encoded),
		cmp.Compare(a.signingTime, b.signingTime), bytes.Compare(a.signature, b.signature))
}

// mergeRecords returns the later record, with the password of either if they have the same entry. It returns current, which
// may be nil, if received adds nothing. The result does not depend on the order of merges, so all nodes converge.
func mergeRecords(current, received *record) *record {
	if current == nil {
		return received
	}
	later, earlier := current, received
	if compareRecords(received, current) > 0 {
		later, earlier = received, current
	}
	if later.passwordBcrypt != "" || earlier.passwordBcrypt == "" || !bytes.Equal(later.encoded, earlier.encoded) {
		return later
	}
	completed := *later
	completed.passwordBcrypt = earlier.passwordBcrypt
	return &completed
}

// audience is the realm at the other end of an exchange.
type audience struct {
	realm string
	// receivesAll is true for the local realm, the authority and its standby.
	receivesAll bool
	// dataCentres has the authority and its standby, if any.
	dataCentres []string
	// relayedRealms has the patterns of the realms that this one reaches through it.
	relayedRealms []string
}

// relaysUser reports whether a realm that has or had user may get its records only through the audience.
func (a audience) relaysUser(user *pb.User) bool {
	return user != nil && slices.ContainsFunc(a.relayedRealms, func(realm string) bool {
		return realm == "*" || api.MatchRealm(user.Realms, realm) || api.MatchRealm(user.FormerRealms, realm)
	})
}

// mayWithdrawAuthorityUser reports whether user replaces a version that was valid at the authority.
// Only the sites can return that change after a restore or promotion, which would otherwise revive the earlier credentials.
func (a audience) mayWithdrawAuthorityUser(user *pb.User) bool {
	return slices.ContainsFunc(a.dataCentres, func(realm string) bool { return realm != "" && api.MatchRealm(user.GetFormerRealms(), realm) })
}

// selectView returns what the audience may have of r, or nil.
func (a audience) selectView(r *record) *record {
	user, setting := r.entry.GetUser(), r.entry.GetLinkSetting()
	switch {
	case a.receivesAll, r.entry.GetRevocation() != nil, api.MatchRealm(user.GetRealms(), a.realm):
		return r
	case setting != nil && api.MatchRealm([]string{setting.Realms}, a.realm), api.MatchRealm(user.GetFormerRealms(), a.realm), a.mayWithdrawAuthorityUser(user), a.relaysUser(user):
		return r.omitPassword()
	}
	return nil
}

func (r *record) omitPassword() *record {
	public := *r
	public.passwordBcrypt = ""
	return &public
}

func encodeBatch(authority string, records []*record) *pb.Batch {
	batch := &pb.Batch{Authority: authority}
	signerIndexes := map[string]uint32{}
	for _, r := range records {
		chain := string(slices.Concat(r.signer.certificates...))
		if _, found := signerIndexes[chain]; !found {
			signerIndexes[chain] = uint32(len(batch.Signers))
			batch.Signers = append(batch.Signers, &pb.Signer{Certificates: r.signer.certificates})
		}
		batch.Records = append(batch.Records, &pb.Record{
			Entry: r.encoded, SigningTime: r.signingTime, Signature: r.signature, SignerIndex: signerIndexes[chain], PasswordBcrypt: r.passwordBcrypt,
		})
	}
	return batch
}

// decodeBatch checks no signature. It skips the kinds of entry that this release does not know.
func decodeBatch(batch *pb.Batch) (records []*record, err error) {
	signers := make([]*signer, len(batch.Signers))
	for index, encoded := range batch.Signers {
		signers[index] = newSigner(encoded.Certificates)
	}
	for index, encoded := range batch.Records {
		entry := new(pb.Entry)
		switch err := proto.Unmarshal(encoded.Entry, entry); {
		case err != nil:
			return nil, fmt.Errorf("record %d: %w", index, err)
		case uint64(encoded.SignerIndex) >= uint64(len(signers)):
			return nil, fmt.Errorf("record %d has signer_index %d, but the batch has %d signers", index, encoded.SignerIndex, len(signers))
		case encoded.PasswordBcrypt != "" && !bytes.Equal(computeCommitment(encoded.PasswordBcrypt), entry.GetUser().GetPasswordCommitment()):
			return nil, fmt.Errorf("password_bcrypt of record %d does not match its entry", index)
		}
		if key := formatKey(entry); key != "" {
			records = append(records, &record{
				key: key, entry: entry, encoded: encoded.Entry, passwordBcrypt: encoded.PasswordBcrypt,
				signingTime: encoded.SigningTime, signature: encoded.Signature, signer: signers[encoded.SignerIndex],
			})
		}
	}
	return records, nil
}
