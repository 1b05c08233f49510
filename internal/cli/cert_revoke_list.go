package cli

import (
	"cmp"
	"context"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

// revocationListEdit adds to the CA's revocation list what headquarters revokes for a request.
type revocationListEdit struct {
	issuer *certs.Issuer
	issued []certs.Record
	// target has the request, with its serial number in canonical form.
	target certs.Record
	// realms has the realm of the request, and for a data centre also its other name.
	realms []string
	// lastIssueTime is zero unless the revocation covers only the certificates that were issued until then.
	lastIssueTime time.Time
	// inherited has the revocations of headquarters if the target is one of its nodes. A client ignores those that a revoked node has signed.
	inherited []api.Revocation
}

func newRevocationListEdit(issuer *certs.Issuer, issued []certs.Record, request api.RevokeRequest) (_ *revocationListEdit, err error) {
	subject := certs.Subject{Realm: request.Realm, Name: request.Name}
	edit := &revocationListEdit{issuer: issuer, issued: issued, target: certs.Record{Subject: subject}, realms: []string{request.Realm}}
	if request.Serial != "" {
		edit.target, err = certs.NewSerialRecord(subject, request.Serial)
		return edit, err
	}
	edit.setDataCentres(defaultExcludedRealms)
	if node, isIssuer := certs.FindIssuerNode(request.Name); isIssuer {
		edit.lastIssueTime, err = issuer.FindRevocationTime(certs.Subject{Realm: request.Realm, Name: node})
	}
	return edit, err
}

// setDataCentres takes the two realm names for which each node of headquarters has a certificate.
func (e *revocationListEdit) setDataCentres(pair []string) {
	if e.target.Name != "" && slices.Contains(pair, e.target.Realm) {
		e.realms = pair
	}
}

// fetchContext finds the names of a pair of data centres that differ from the usual ones, and sets inherited.
func (e *revocationListEdit) fetchContext(ctx context.Context, connection *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, fleetRequestTimeout)
	defer cancel()
	// After an error the revocation fails too.
	status, _ := connection.ReadStatus(ctx, api.StatusRequest{Limit: 1, Health: api.HealthOmitted})
	if status.Failover != nil && status.Failover.OtherRealm != "" {
		e.setDataCentres([]string{status.Realm, status.Failover.OtherRealm})
	}
	isSigner := func(record certs.Record) bool { return record.Kind == certs.KindNode && record.Realm == status.Realm }
	for request, hasMore := (api.PageRequest{}), slices.ContainsFunc(e.selectRecords(), isSigner); hasMore; {
		page, err := connection.ListRevocations(ctx, request)
		if err != nil {
			return err
		}
		e.inherited = append(e.inherited, page.Revocations...)
		request.After, hasMore = page.Next, page.Next != ""
	}
	return nil
}

// selectRecords returns the selected certificates that the CA has issued. It accepts a nil receiver.
func (e *revocationListEdit) selectRecords() (selected []certs.Record) {
	if e == nil {
		return nil
	}
	for _, record := range e.issued {
		isLater := !e.lastIssueTime.IsZero() && record.IssueTime.After(e.lastIssueTime)
		if slices.Contains(e.realms, record.Realm) && cmp.Or(e.target.Name, record.Name) == record.Name && cmp.Or(e.target.Serial, record.Serial) == record.Serial && !isLater {
			selected = append(selected, record)
		}
	}
	return selected
}

// mayBeEnrolled reports whether the target has the name of an enrolled machine, whose certificates only an intermediate knows.
func (e *revocationListEdit) mayBeEnrolled() bool {
	pattern := regexp.MustCompile(`^` + regexp.QuoteMeta(e.target.Realm) + `-(node|worker)-\d+(-[0-9a-f]+)?$`)
	return pattern.MatchString(e.target.Name) && slices.ContainsFunc(e.issued, func(record certs.Record) bool { return record.Kind == certs.KindIssuer })
}

// apply writes the list. The parameter published is the answer of headquarters, or the zero value.
func (e *revocationListEdit) apply(published api.Revocation) (revoked []certs.Record, _ api.Revocation, _ error) {
	result := cmp.Or(published, api.Revocation{Realm: e.target.Realm, Name: e.target.Name, Serial: e.target.Serial})
	if _, isIssuer := certs.FindIssuerNode(result.Name); isIssuer && result.Serial == "" {
		// Headquarters may lack the list with the latest revocation of the node.
		e.lastIssueTime = slices.MaxFunc([]time.Time{published.Time, e.lastIssueTime}, time.Time.Compare)
	}
	// The clock of headquarters, which has issued the certificates of enrolled machines, may be ahead.
	lastIssueTime := cmp.Or(e.lastIssueTime, slices.MaxFunc([]time.Time{time.Now(), published.Time}, time.Time.Compare))
	result.Time = cmp.Or(result.Time, lastIssueTime)
	revoked = e.selectRecords()
	for index := range revoked {
		revoked[index].Revoked = true
	}
	records := slices.Clone(revoked)
	if e.target.Serial != "" {
		records = append(records, e.target)
	}
	var names []string
	// Headquarters answers without the serial number if that belongs to an enrolled machine, which has one key for all its certificates.
	if result.Serial == "" || e.mayBeEnrolled() && len(revoked) == 0 {
		for _, realm := range e.realms {
			names = append(names, path.Join(realm, result.Name))
		}
	}
	lastIssueTimes := map[string]time.Time{}
	for _, revocation := range e.inherited {
		if revocation.Serial == "" {
			lastIssueTimes[path.Join(revocation.Realm, revocation.Name)] = revocation.Time
		} else if record, err := certs.NewSerialRecord(certs.Subject{Realm: revocation.Realm, Name: revocation.Name}, revocation.Serial); err == nil {
			records = append(records, record)
		}
	}
	for _, name := range names {
		lastIssueTimes[name] = slices.MaxFunc([]time.Time{lastIssueTime, lastIssueTimes[name]}, time.Time.Compare)
	}
	return revoked, result, e.issuer.RevokeEachUntil(records, lastIssueTimes)
}
