package fault

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// generateTopology gives about half of the sites a direct link, which can also relay
// headquarters, and makes each site mirror one other site through headquarters.
func generateTopology(random *rand.Rand, siteCount int) (links []fleet.DirectLink, mirrors map[string][]string) {
	mirrors = map[string][]string{}
	for index := 0; index < siteCount && siteCount > 1; index++ {
		chooseOtherSite := func() string { return fleet.FormatSiteName(1 + (index+1+random.IntN(siteCount-1))%siteCount) }
		site := fleet.FormatSiteName(index + 1)
		mirrors[site] = []string{chooseOtherSite()}
		if random.IntN(2) == 0 {
			links = append(links, fleet.DirectLink{From: site, To: chooseOtherSite(), Mirrors: traffic.ChooseItem(random, nil, []string{fleet.HQ})})
		}
	}
	return links, mirrors
}

func listLinks(options harness.Options) (links []checker.Link) {
	for index := range options.Sites {
		links = append(links, checker.Link{fleet.FormatSiteName(index + 1), fleet.HQ})
	}
	for _, link := range options.DirectLinks {
		links = append(links, checker.Link{link.From, link.To})
	}
	return links
}

func (i *injector) findProxy(link checker.Link) (*linkproxy.Link, error) {
	if link[1] == fleet.HQ {
		return i.local.FindLink(link[0])
	}
	return i.local.FindLink(fleet.DirectLink{From: link[0], To: link[1]}.Name())
}

type failedLink struct {
	link     checker.Link
	proxy    *linkproxy.Link
	endFault func()
}

// rotateLinkFaults keeps a third of the links, rounded up, failed until the run
// ends. One link fails before another heals, so two or more links are never all up.
func (i *injector) rotateLinkFaults(ctx context.Context, random *rand.Rand) (err error) {
	defer i.beginFault(checker.Fault{FailsNoNode: true}, "healed links get random rates and delays")()
	var failed []failedLink
	working, failedCount := slices.Clone(i.links), (len(i.links)+2)/3
	for step := 0; err == nil && (step < failedCount || i.sleepWithinRun(ctx, chooseDuration(random, i.linkOutage/time.Duration(failedCount)))); step++ {
		mustHeal := len(failed) == failedCount
		if working = shuffleItems(random, working); len(working) > 0 {
			next, err := i.failLink(ctx, random, working[0], mustHeal && random.IntN(2) == 0)
			if err != nil {
				return err
			}
			failed, working = append(failed, next), working[1:]
		}
		if mustHeal {
			err = failed[0].healLink(random, linkproxy.Settings{
				RTTMilliseconds: traffic.ChooseItem[float64](random, 0, 50, 100, 600), JitterMilliseconds: traffic.ChooseItem[float64](random, 0, 20),
				UploadMbitPerSecond: traffic.ChooseItem[float64](random, 0, 2, 10, 50),
			})
			failed, working = failed[1:], append(working, failed[0].link)
		}
	}
	for _, remaining := range failed {
		err = errors.Join(err, remaining.healLink(random, linkproxy.Settings{}))
	}
	return err
}

// failLink with losesAnswers first blocks one direction, so that forwarded appends commit without an answer.
func (i *injector) failLink(ctx context.Context, random *rand.Rand, link checker.Link, losesAnswers bool) (failedLink, error) {
	proxy, err := i.findProxy(link)
	if err != nil {
		return failedLink{}, err
	}
	oneWay := linkproxy.Settings{State: linkproxy.StateBlackhole, Direction: traffic.ChooseItem(random, linkproxy.DirectionUpload, linkproxy.DirectionDownload)}
	settings := linkproxy.Settings{State: traffic.ChooseItem(random, linkproxy.StateCut, linkproxy.StateBlackhole), Direction: linkproxy.DirectionBoth}
	fault := checker.Fault{BlockedLink: link}
	if losesAnswers {
		settings.State, err = linkproxy.StateCut, errors.Join(proxy.SetSettings(oneWay), notify.Sleep(ctx, time.Second))
	} else if random.IntN(4) == 0 {
		settings, fault = oneWay, checker.Fault{ImpairedLink: link}
	}
	err = errors.Join(err, proxy.SetSettings(settings))
	return failedLink{link, proxy, i.beginFault(fault, "link %v: %s, direction %s", link, settings.State, settings.Direction)}, err
}

// healLink sometimes leaves the old connections dead, as after a NAT timeout.
func (f failedLink) healLink(random *rand.Rand, settings linkproxy.Settings) error {
	if random.IntN(3) == 0 {
		f.proxy.ExpireConnections()
	}
	f.endFault()
	return f.proxy.SetSettings(settings)
}
