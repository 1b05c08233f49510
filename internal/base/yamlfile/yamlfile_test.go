package yamlfile

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type settings struct {
	Count   int               `yaml:"count"`
	Rate    float64           `yaml:"rate,omitempty"`
	Timeout time.Duration     `yaml:"timeout"`
	Hosts   []netip.Addr      `yaml:"hosts"`
	Labels  map[string]string `yaml:"labels"`
	Limits  struct {
		Bytes  int64 `yaml:"bytes"`
		IsHard bool  `yaml:"hard"`
	} `yaml:"limits"`
	Internal bool `yaml:"-"`
}

func readText(t *testing.T, text string) (decoded settings, err error) {
	path := filepath.Join(t.TempDir(), "settings.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	err = Read(path, &decoded)
	return decoded, err
}

func TestReadDecodesEveryKindOfValue(t *testing.T) {
	decoded, err := readText(t, "\ufeffcount: 0\r\nrate: 0.5\r\ntimeout: 30s\r\nhosts: ['::1']\r\nlabels: {a: 007, b: '~', c: }\r\n---\r\n")
	require.NoError(t, err)
	require.Equal(t, settings{
		Rate: 0.5, Timeout: 30 * time.Second, Hosts: []netip.Addr{netip.IPv6Loopback()}, Labels: map[string]string{"a": "007", "b": "~", "c": ""},
	}, decoded)
}

func TestReadErrorNamesTheLineAndTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		"limit: 1":                `:2: unknown key "limit"; the keys are count, rate, timeout, hosts, labels`,
		"'-': true":               `:2: unknown key "-"`,
		"limits: {bytes: '15'}":   `:2: limits.bytes: "15" must be an unquoted integer`,
		"limits: {bytes: 1.5}":    `:2: limits.bytes: "1.5" must be an unquoted integer`,
		"limits: {bytes: 010}":    `:2: limits.bytes: "010" must have no leading zero`,
		"limits: {hard: 1}":       `:2: limits.hard: "1" must be true or false`,
		"rate: 0,5":               `:2: rate: "0,5" must be an unquoted number`,
		"count:\u00a01\nrate: 1":  `:2: YAML reads the no-break space`,
		"labels:\n\u00a0 a: b":    `:3: YAML reads the no-break space`,
		"labels: {a: \u00a0b}":    `:2: YAML reads the no-break space`,
		"count: 010":              `:2: count: "010" must have no leading zero`,
		"rate: 010":               `:2: rate: "010" must have no leading zero`,
		"timeout: 30":             `:2: timeout: "30" must be a duration with a unit`,
		"hosts: '::1'":            `:2: hosts must be a list`,
		"hosts: [hq]":             `:2: an item of hosts: ParseAddr("hq")`,
		"hosts: [~]":              `:2: hosts has a null item`,
		"labels: {a: !Xy7 }":      `:2: YAML reads "!Xy7" as a tag`,
		"hosts: [!, '::1']":       `:2: YAML reads "!," as a tag`,
		"labels:\n  a: ! -f x":    `:3: YAML reads "!" as a tag`,
		"labels:\n  é: b\n  ü: !": `:4: YAML reads "!" as a tag`,
		"labels: {!a b: c}":       `:2: YAML reads "!a" as a tag`,
		"labels:\n  a: &secret":   `:3: YAML reads "&secret" as an anchor`,
		"labels: {a: &1 x}":       `:2: YAML reads "&1" as an anchor`,
		"labels: {NULL: a}":       `:2: labels has the null key "NULL"`,
		"labels: {a: ~}":          `:2: labels has the null value "~"`,
		"labels:\n\ta: b":         `:3: found character that cannot start any token; indent with spaces`,
		"count: 1\n---\ncount: 2": ` has content after the first YAML document`,
		"":                        ` is empty`,
	} {
		_, err := readText(t, "# comment\n"+line)
		require.ErrorContains(t, err, "settings.yaml"+expected)
	}
}
