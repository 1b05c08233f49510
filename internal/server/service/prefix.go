package service

import "strings"

// FindCommonPrefix returns the longest prefix of first and second that does not end inside a UTF-8 sequence.
func FindCommonPrefix(first, second string) string {
	for index, character := range first {
		if !strings.HasPrefix(second[index:], string(character)) {
			return first[:index]
		}
	}
	return first
}
