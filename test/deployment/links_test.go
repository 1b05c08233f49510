package deployment_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

// checkManualLinks checks that directory has the file and the heading of each relative link in the manual.
func checkManualLinks(t *testing.T, directory string) {
	files := os.DirFS(directory)
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/internals/*.md"} {
		pages, err := fs.Glob(files, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			for _, link := range relativeLinkPattern.FindAllStringSubmatch(readFile(t, directory, page), -1) {
				target := page
				if link[1] != "" {
					target = path.Join(path.Dir(page), link[1])
				}
				_, err := fs.Stat(files, target)
				if assert.NoError(t, err, page) && link[2] != "" {
					assert.Contains(t, listAnchors(readFile(t, directory, target)), link[2], "%s links to %s", page, target)
				}
			}
		}
	}
}

func listAnchors(markdown string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(markdown, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}
