// Package architecture_test checks the code against the layers of docs/internals/architecture.md.
package architecture_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/kolvana/realmlog/"

var repository = os.DirFS("../..")

// readLayers returns the directories in the code block of the section "Layers", from the top.
func readLayers(t *testing.T) []string {
	page, err := fs.ReadFile(repository, "docs/internals/architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## Layers\n")
	_, block, _ := strings.Cut(section, "```text\n")
	block, _, _ = strings.Cut(block, "```")
	return strings.Fields(block)
}

// findLayer returns the index of the innermost layer that contains directory, or -1.
func findLayer(layers []string, directory string) int {
	found := -1
	for index, layer := range layers {
		if strings.HasPrefix(directory+"/", layer+"/") && (found < 0 || len(layer) > len(layers[found])) {
			found = index
		}
	}
	return found
}

func isOutsideModule(directory string) bool {
	_, err := fs.Stat(repository, path.Join(directory, "go.mod"))
	name := path.Base(directory)
	return directory != "." && (err == nil || strings.HasPrefix(name, ".") || name == "testdata" || name == "node_modules")
}

// readImports returns the imports within the module by package, apart from those
// of tests. It reads the files itself, so that a change invalidates the test cache.
func readImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && isOutsideModule(name) {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
			imports[path.Dir(name)] = append(imports[path.Dir(name)], parseImports(t, name)...)
		}
		return err
	}))
	return imports
}

func parseImports(t *testing.T, name string) (directories []string) {
	source, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
	require.NoError(t, err)
	for _, specification := range file.Imports {
		if directory, found := strings.CutPrefix(strings.Trim(specification.Path.Value, `"`), modulePrefix); found {
			directories = append(directories, directory)
		}
	}
	return directories
}

func TestEveryPackageIsInALayerAndImportsPointDown(t *testing.T) {
	layers, hasPackage := readLayers(t), map[int]bool{}
	require.NotEmpty(t, layers)
	for directory, imports := range readImports(t) {
		index := findLayer(layers, directory)
		hasPackage[index] = true
		assert.NotEqual(t, -1, index, "add %s to the layers of docs/internals/architecture.md", directory)
		for _, imported := range imports {
			assert.GreaterOrEqual(t, findLayer(layers, imported), index, "%s imports %s, which is not below it", directory, imported)
		}
	}
	for index, layer := range layers {
		assert.True(t, hasPackage[index], "docs/internals/architecture.md lists %s, which has no package", layer)
	}
}
