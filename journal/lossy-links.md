# Links that lose packets

The link proxy models delay and rate, but it ends TCP on both sides and so loses nothing. Would a catch-up fill a satellite link
with loss? The target was 80% of 10 Mbit/s at 600 ms, with 1% and 3% loss in each direction.

## Method

Pairs of one-core virtual machines with Linux 7.3 and 1,500-byte packets, connected by user-space tunnels that add the delay, the
cap and the loss. Headers leave 96.5% for TCP's payload. A one-node site, not run as root, had 110 MB of incompressible events.
The figures are the payload received in the 60 s that follow the first 15 s, as a share of 10 Mbit/s. `experiments/lossy-link`
is the plain upload. Each figure is one pair of machines.

| Sender | No random loss | 1% | 3% |
| --- | --- | --- | --- |
| Plain upload, CUBIC | | 5.5 | 1.5 |
| The same on 16, 32, 48 and 64 connections | | 77, 95, 96, 96 | 35, 66, 95, 96 |
| Plain upload, QUIC (quic-go 0.67) | | 3.3 | 1.6 |
| Plain upload, BBR | 85 | 85 | 83 |
| realmlog before, on a host with CUBIC | 46 | 3.6, 3.7 | 1.6, 1.7 |
| realmlog before, on a host with BBR | | 18 | 6.0 |
| BBR and a larger window under loss (chosen) | 86 | 88, 87 | 85, 83 |
| The same, but BBR only after three retransmissions | 88 | 86, 83, 87, 83, 87, 50 | 80, 81, 72, 67, 76, 39 |

## What we learned

**BBR alone gave 18%, and our credit window was the rest of the fault.** TCP delivers in order, so with five losses per round trip
nearly every byte waits for a retransmission. The window took that delay for a queue and shrank. From arrival times alone, steady
loss looks like a queue or a longer path. So the receiver reads the kernel's count of out-of-order packets, and while that grows
it grants 5 bandwidth-delay products instead of 1.5. A link through a TCP proxy hides that count and keeps the small window.

**Choosing BBR late was a wrong guess.** BBR leaves a tenth of a clean link unused, in dips that fit its periodic probe of the
round trip, so we tried keeping the host's default until packets were lost (`experiments/lossy-link/bbr-after-loss.patch`, on b70cf0d).
Five of twelve connections then stayed under 80%, because they gained speed slowly. Nor was CUBIC better on the clean link: it
overran the link's buffer and used 46%.

**QUIC changes nothing by itself.** The library's congestion control also takes each loss for congestion.

**Many connections were the fastest**, and need no permission. They were not built into links: 48 per site are about 2,000 more
TLS sessions at headquarters, take 48 shares of a link that the site also uses for other things, and need a layer that reorders
their data. They remain the answer for a kernel without BBR. Such a host keeps CUBIC's few percent, and logs a warning.

**We had assumed that BBR needs a sysctl.** Linux registers it as unrestricted, so any user can select it once its module is loaded. Only
the loading needs a privilege, and the systemd unit now asks for it. This is from the kernel's source: the test machines boot with BBR.

Not measured: the latency of forwarded appends under loss, and a link that has both loss and a very large buffer.
