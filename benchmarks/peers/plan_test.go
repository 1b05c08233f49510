package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func planCommandLine(commandLine string) ([]trial, error) {
	parsed, err := parseOptions(strings.Fields(commandLine))
	if err != nil {
		return nil, err
	}
	return planTrials(parsed)
}

func TestDefaultPlanComparesEveryRow(t *testing.T) {
	trials, err := planCommandLine("")
	require.NoError(t, err)
	var results report
	for _, planned := range trials {
		for _, row := range planned.experiment.rows {
			results.addSample(planned.system, planned.formatSettings(), sample{row: 1})
		}
	}
	require.Len(t, results.computeAdvantages(allRows), 10)
}

func TestSelectedSystemsRunAtTheSameConcurrencies(t *testing.T) {
	trials, err := planCommandLine("--rows append_cpu --systems realmlog,nats --concurrency 2,8 realmlog nats:s2 etcd")
	require.NoError(t, err)
	require.Equal(t, "[realmlog @2 nats s2@2 realmlog @8 nats s2@8]", strings.ReplaceAll(fmt.Sprint(trials), rowThroughput+" ", ""))
}

func TestInvalidCommandLineIsRefusedWithItsValue(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"--rows speed":                  `"speed"`,
		"--repeats 0":                   "--repeats must be positive",
		"kafka":                         `"kafka"`,
		"nats:shards=2":                 `"nats:shards=2"`,
		"nats:streams=0":                "streams must be positive",
		"realmlog:cores=2":              "default settings only",
		"--rows catchup --systems etcd": "select no measurement",
	} {
		_, err := planCommandLine(commandLine)
		require.ErrorContains(t, err, expected, commandLine)
	}
}
