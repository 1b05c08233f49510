package restoreplan

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/event"
)

func newLinkedMirror(holder, name, events string) LinkedMirror {
	realm, _, _ := strings.Cut(name, "-fork")
	return LinkedMirror{
		Log: Log{Name: name, Realm: realm, End: computeMark(events)}, Holder: holder, IsStandby: holder != "filtered",
		CheckAnchor: func(anchor event.Mark) error {
			if computeMark(events[:anchor.Position]) != anchor {
				return errors.New("histories have forked")
			}
			return nil
		},
	}
}

func TestEachLinkedMirrorIsPlannedListedOrRefused(t *testing.T) {
	const unchanged = "hq:1@point site:4@point site-fork-1:3@point"
	blocked := newLinkedMirror("other", "site", "nnnnn")
	blocked.Obstacle = "no relay rule"
	for name, testCase := range map[string]struct {
		mirrors                                        []LinkedMirror
		expectedLogs, expectedOmitted, expectedRefusal string
	}{
		"prefix":                          {mirrors: []LinkedMirror{newLinkedMirror("standby", "site", "nn")}, expectedLogs: unchanged},
		"fork archive under another name": {mirrors: []LinkedMirror{newLinkedMirror("standby", "site-fork-2", "oo")}, expectedLogs: unchanged},
		"unresolved fork":                 {mirrors: []LinkedMirror{newLinkedMirror("standby", "site", "ooo")}, expectedLogs: unchanged},
		"shorter conflict":                {mirrors: []LinkedMirror{newLinkedMirror("standby", "site", "xx")}, expectedRefusal: conflictReason},
		"equally long conflict":           {mirrors: []LinkedMirror{newLinkedMirror("standby", "site", "xxxx")}, expectedRefusal: conflictReason},
		"longer conflict":                 {mirrors: []LinkedMirror{newLinkedMirror("standby", "site", "xxxxx")}, expectedRefusal: "histories have forked"},
		"obstacle":                        {mirrors: []LinkedMirror{blocked}, expectedRefusal: "no relay rule"},
		"no standby": {
			mirrors: []LinkedMirror{newLinkedMirror("filtered", "site", "nnnnn")}, expectedLogs: unchanged, expectedOmitted: "site:5@realm filtered",
		},
		"a standby has the events of the others": {
			mirrors:      []LinkedMirror{newLinkedMirror("filtered", "site", "nnnnn"), blocked, newLinkedMirror("standby", "site", "nnnnnn")},
			expectedLogs: "hq:1@point site:6@realm standby site-fork-1:3@point",
		},
	} {
		t.Run(name, func(t *testing.T) {
			request := newRequest(nil, newArchived("point", content{own: "A", merged: "m", mirrors: map[string]string{"site": "nnnn", "site-fork-1": "ooo"}}))
			plan := requirePlan(t, request, unchanged, "")
			err := plan.AddLinkedMirrors(request, testCase.mirrors, nil)
			if testCase.expectedRefusal != "" {
				require.ErrorContains(t, err, testCase.expectedRefusal)
				return
			}
			require.NoError(t, err)
			require.Equal(t, testCase.expectedLogs, formatLogs(plan.Logs))
			require.Equal(t, testCase.expectedOmitted, formatLogs(plan.Omitted))
		})
	}
}
