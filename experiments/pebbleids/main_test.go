package main

import "testing"

func TestEachIndexFindsItsKeysInEachWorkload(t *testing.T) {
	for name := range openers {
		for _, workload := range []string{"apply", "rebuild"} {
			if err := measureIndex(name, workload, 40*batchKeys); err != nil {
				t.Errorf("index %s, workload %s: %v", name, workload, err)
			}
		}
	}
}
