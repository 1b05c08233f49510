package jobspec

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// FindPredecessors returns, for each optional input that leads back to the job through an offset, the partition at which it does.
// For "soil/{day-1}" that is the input itself. The predecessor has such an input too, so building it need not end.
// It also returns the templates that lead to another realm's partition whose job is unknown, and so may lead back.
func (s InputScope) FindPredecessors() (predecessors map[string]string, undecided []string, _ error) {
	predecessors = make(map[string]string)
	for _, template := range s.Job.OptionalInputs {
		// The search visits each job once, which shows whether each input needs its own.
		search := inputSearch{s.Job, false, make(map[inputVisit]bool)}
		first, err := s.searchTemplate(template, search)
		if err != nil {
			return nil, nil, err
		}
		if search.isVisited[unknownJobVisit] {
			undecided = append(undecided, template)
		}
		if first == "" {
			continue
		}
		inputs, err := s.ExpandInputs([]string{template})
		for index := 0; err == nil && index < len(inputs); index++ {
			predecessors[inputs[index]], err = s.searchPartition(inputs[index], inputSearch{s.Job, hasOffset(template), make(map[inputVisit]bool)})
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return predecessors, undecided, nil
}

func hasOffset(template string) bool { return len(partition.ListShiftedVariables(template)) > 0 }

// inputSearch follows inputs to a partition of target. hasOffset is true once one on the way has an offset.
type inputSearch struct {
	target    *Spec
	hasOffset bool
	isVisited map[inputVisit]bool
}

type inputVisit struct {
	job       *Spec
	hasOffset bool
}

// unknownJobVisit stands for the partitions of other realms whose job is unknown.
var unknownJobVisit = inputVisit{}

// searchTemplate is searchPartition for the partitions of template in its first realm.
func (s InputScope) searchTemplate(template string, search inputSearch) (string, error) {
	ranges, err := s.listRanges(template)
	if api.IsTransient(err) {
		return "", err
	} else if err != nil || len(ranges) == 0 {
		return "", nil // An invalid input fails the want of its own consumer.
	}
	names, err := s.parseRange(ranges[0])
	if api.IsTransient(err) {
		return "", err
	}
	search.hasOffset = search.hasOffset || hasOffset(template)
	for name := range names.All() {
		if found, err := s.searchPartition(name, search); found != "" || err != nil {
			return found, err
		}
	}
	return "", nil
}

// searchPartition returns the partition of search.target that name is or is built from, with an offset on the way, or "".
func (s InputScope) searchPartition(name string, search inputSearch) (string, error) {
	job, err := s.findJob(name)
	visit := inputVisit{job, search.hasOffset}
	if job == nil && partition.Realm(name) != s.Realm {
		search.isVisited[unknownJobVisit] = true
	}
	if job == nil || search.isVisited[visit] {
		return "", err
	}
	// Each realm has its own Spec of a job.
	if job.Name == search.target.Name && job.Partition == search.target.Partition {
		if !search.hasOffset {
			return "", nil
		}
		return name, nil
	}
	search.isVisited[visit] = true
	realm, path := api.SplitStream(name)
	s.Job, s.Realm = job, realm
	s.Values, _ = job.Pattern.Match(path)
	for _, template := range job.ListInputTemplates() {
		if found, err := s.searchTemplate(template, search); found != "" || err != nil {
			return found, err
		}
	}
	return "", nil
}
