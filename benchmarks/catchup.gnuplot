# Plots the --series-file of `realmlog bench catchup`:
#   gnuplot -c benchmarks/catchup.gnuplot series.csv > catchup.svg
set terminal svg size 760,480 font "sans-serif,13" background "white"
set datafile separator "," columnheaders
set autoscale xfix
set border 3
set tics nomirror
set grid ytics linetype 1 linecolor "#e4e4e4"
set lmargin 9
set multiplot layout 2,1

set ylabel "Backlog, million events"
set yrange [0:*]
plot ARG1 using 1:($2/1e6) with lines linewidth 2 linecolor "#333333" notitle

set xlabel "Seconds since the uplinks healed"
set ylabel "Live append p99, ms"
set key above right
plot ARG1 using 1:4 with lines linewidth 2 linecolor "#0072b2" title "Headquarters", \
     ARG1 using 1:3 with lines linewidth 2 linecolor "#d55e00" title "Worst site in each second"
unset multiplot
