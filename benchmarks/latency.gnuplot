# Usage, from the repository's root: gnuplot benchmarks/latency.gnuplot
set terminal pngcairo size 900,480 font "sans,11"
set output "journal/latency.png"
set title "One chain on disk, 512 connections, open loop"
set xlabel "Thousands of appends per second"
set ylabel "Latency (ms)"
set xrange [0:72]
set yrange [0:30]
set grid
set key top right
data = "benchmarks/latency.txt"
plot data index 1 using ($1/1000):3:4:5 with yerrorlines linecolor "#d55e00" linewidth 2 pointtype 7 title "mixed, p99", \
     data index 1 using ($1/1000):2 with linespoints linecolor "#d55e00" dashtype 2 pointtype 6 title "mixed, p50", \
     data index 0 using ($1/1000):3:4:5 with yerrorlines linecolor "#0072b2" linewidth 2 pointtype 5 title "4 KiB, p99", \
     data index 0 using ($1/1000):2 with linespoints linecolor "#0072b2" dashtype 2 pointtype 4 title "4 KiB, p50"
