package compat_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

// moduleTestFiles are the client module's stream tests, apart from those that shut down a KurrentDB cluster.
var moduleTestFiles = []string{"client_fixture", "append", "multi_append", "read_stream", "read_all", "subscriptions", "delete", "connection", "auth_secure", "auth_insecure"}

var runsModuleTests = flag.Bool("module-tests", false, "run the tests of the KurrentDB client module, whose short timeouts need an idle host")

// TestClientModuleResultsMatchDocs runs a copy of the module's tests in which the addresses are those of two new nodes.
func TestClientModuleResultsMatchDocs(t *testing.T) {
	if !*runsModuleTests {
		t.Skip("needs -module-tests")
	}
	shape := harness.Shape{HQNodes: 1}
	plain, secure := harness.Start(t, harness.Options{Shape: shape}), harness.Start(t, harness.Options{Shape: shape, TLS: true, CertificateDirectory: prepareCertificates(t)})
	paths := copyModuleTests(t, strings.NewReplacer(
		"localhost:2114", plain.Node("hq-1").GRPCAddress, "localhost:2115", secure.Node("hq-1").GRPCAddress,
		"localhost:2111,localhost:2112,localhost:2113", secure.Node("hq-1").GRPCAddress,
		"../certs/ca/ca.crt", secure.Certificates().AdminLogin().CA))
	// The exit status is not 0, because some tests are expected to fail.
	output, _ := exec.CommandContext(t.Context(), "go", append([]string{"test", "-v", "-count=1", "-vet=off", "-timeout=5m"}, paths...)...).CombinedOutput()
	t.Logf("%s", output)
	document, err := os.ReadFile("README.md")
	require.NoError(t, err)
	var rows []string
	for _, match := range regexp.MustCompile(`(?m)^    --- (\w+): Test(\w+)Suite/Test(\w+) `).FindAllStringSubmatch(string(output), -1) {
		rows = append(rows, fmt.Sprintf("| %s/%s | %s |", match[2], match[3], strings.ToLower(match[1])))
	}
	require.NotEmpty(t, rows)
	require.ElementsMatch(t, regexp.MustCompile(`(?m)^\| \w+/\w+ \| \w+ \|`).FindAllString(string(document), -1), rows)
}

func copyModuleTests(t *testing.T, replacer *strings.Replacer) (paths []string) {
	moduleDirectory, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f={{.Dir}}", "github.com/kurrent-io/KurrentDB-Client-Go").Output()
	require.NoError(t, err)
	outputDirectory := t.TempDir()
	for _, name := range moduleTestFiles {
		source, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(moduleDirectory)), "test", name+"_test.go"))
		require.NoError(t, err)
		path := filepath.Join(outputDirectory, name+"_test.go")
		require.NoError(t, os.WriteFile(path, []byte(replacer.Replace(string(source))), 0o600))
		paths = append(paths, path)
	}
	return paths
}
