package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateAppend(t *testing.T) {
	const uuid = "0a1b2c3d-0000-4000-8000-00000000abcd"
	buildAppend := func(stream string, events ...NewEvent) []StreamAppend {
		return []StreamAppend{{Stream: stream, Events: events}}
	}
	buildEvent := func(id string) NewEvent { return NewEvent{ID: id, Type: "T"} }
	largest := NewEvent{ID: "a", Type: "T", Data: make([]byte, MaxEventBytes)}
	for name, test := range map[string]struct {
		appends  []StreamAppend
		expected Code
	}{
		"condition only":    {buildAppend("hq/température/1"), ""},
		"largest event":     {buildAppend("hq/a", largest), ""},
		"IDs differ":        {buildAppend("hq/a", buildEvent("a"), buildEvent("A")), ""},
		"no streams":        {nil, CodeInvalidArgument},
		"no realm":          {buildAppend("name"), CodeInvalidArgument},
		"path as realm":     {buildAppend("../name"), CodeInvalidArgument},
		"control character": {buildAppend("hq/é\u0085"), CodeInvalidArgument},
		"invalid UTF-8":     {buildAppend("hq/\xff"), CodeInvalidArgument},
		"long ID":           {buildAppend("hq/a", buildEvent(strings.Repeat("a", 129))), CodeInvalidArgument},
		"two realms":        {append(buildAppend("hq/a"), buildAppend("site/a")...), CodeInvalidArgument},
		"stream twice":      {append(buildAppend("hq/a"), buildAppend("hq/a")...), CodeInvalidArgument},
		"early seal":        {buildAppend("hq/a", NewEvent{ID: "a", Type: "T", Seal: true}, buildEvent("b")), CodeInvalidArgument},
		"UUID twice":        {buildAppend("hq/a", buildEvent(uuid), buildEvent(strings.ToUpper(uuid))), CodeEventIDConflict},
		"large event":       {buildAppend("hq/a", NewEvent{Data: largest.Data, Metadata: []byte("1")}), CodeTooLarge},
		"large append":      {buildAppend("hq/a", slices.Repeat([]NewEvent{largest}, 9)...), CodeTooLarge},
		"many events":       {buildAppend("hq/a", make([]NewEvent, MaxAppendEvents+1)...), CodeTooLarge},
	} {
		require.Equal(t, test.expected, CodeOf(ValidateAppend(test.appends)), name)
	}
}
