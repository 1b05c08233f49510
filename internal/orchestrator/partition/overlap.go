package partition

import (
	"path"
	"regexp"
	"unicode"
)

// globToken matches a character class or one character.
var globToken = regexp.MustCompile(`\[[^\]]*\]|.`)

// GlobsOverlap reports whether some name matches both path.Match patterns,
// which must have no escapes and only ASCII characters in classes. It searches
// the product of the two automata, whose states are pairs of token indexes.
func GlobsOverlap(firstGlob, secondGlob string) bool {
	first, second := globToken.FindAllString(firstGlob, -1), globToken.FindAllString(secondGlob, -1)
	visited := make(map[[2]int]bool)
	var reachesEnd func(firstIndex, secondIndex int) bool
	reachesEnd = func(firstIndex, secondIndex int) bool {
		if visited[[2]int{firstIndex, secondIndex}] {
			return false
		}
		visited[[2]int{firstIndex, secondIndex}] = true
		firstToken, firstNext := readToken(first, firstIndex)
		secondToken, secondNext := readToken(second, secondIndex)
		return firstToken == "" && secondToken == "" ||
			firstToken == "*" && reachesEnd(firstIndex+1, secondIndex) ||
			secondToken == "*" && reachesEnd(firstIndex, secondIndex+1) ||
			shareCharacter(firstToken, secondToken) && reachesEnd(firstNext, secondNext)
	}
	return reachesEnd(0, 0)
}

// readToken returns the token at index, empty at the end, and the index after it has matched one character.
func readToken(tokens []string, index int) (token string, next int) {
	switch {
	case index == len(tokens):
		return "", index
	case tokens[index] == "*":
		return "*", index
	}
	return tokens[index], index + 1
}

func shareCharacter(firstToken, secondToken string) bool {
	matchesBoth := func(character string) bool {
		matchesFirst, _ := path.Match(firstToken, character)
		matchesSecond, _ := path.Match(secondToken, character)
		return character != "" && matchesFirst && matchesSecond
	}
	for _, token := range []string{firstToken, secondToken} {
		if isLiteral := token == "" || token != "*" && token != "?" && token[0] != '['; isLiteral {
			return matchesBoth(token)
		}
	}
	for character := range rune(unicode.MaxASCII) {
		if matchesBoth(string(character)) {
			return true
		}
	}
	return false
}
