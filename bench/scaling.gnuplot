# Draws docs/scaling.png from the table "From 16 to 1,000 nodes" in docs/performance.md:
#
#     gnuplot bench/scaling.gnuplot

table = "< awk -F'|' '$2 ~ /^ [0-9,]+ $/ { gsub(/,/, \"\"); print $2, $5, $6, $7, $8, $9 }' docs/performance.md"

set terminal pngcairo size 1400,340 font "sans,10"
set output "docs/scaling.png"
set multiplot layout 1,4
set logscale x 2
set xtics (16, 64, 200, 1000)
set xrange [10:1500]
set yrange [0:*]
set xlabel "Nodes"
set grid
set key top left
set style data linespoints
set datafile missing "-"

set title "p99 freshness, s"
plot table using 1:2 notitle pointtype 7, 5 title "target" dashtype 2 linecolor "gray40"
set title "Busiest node in rounds, MB/s"
plot table using 1:3 notitle pointtype 7
set title "All traffic, bytes an entry"
set yrange [0:1200]
plot table using 1:4 notitle pointtype 7, 1000 title "target" dashtype 2 linecolor "gray40"
set title "Load, max/mean"
set yrange [1:1.5]
plot table using 1:5 title "stored" pointtype 7, table using 1:6 title "arriving" pointtype 7
unset multiplot
