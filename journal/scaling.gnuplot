# Draws journal/scaling.png from the table "From 16 to 1,000 nodes" in journal/figures-of-0.3.0.md:
#
#     gnuplot journal/scaling.gnuplot

# The run with 31 billion nonzeros is of another size and age than the rest, so no line joins it.
rows(test) = "< awk -F'|' '$2 ~ /^ [0-9,]+ $/ && $3 + 0 " . test . \
    " { gsub(/,/, \"\"); print $2, $5, $6, $7, $8, $9 }' journal/figures-of-0.3.0.md"
small = rows("< 30")
large = rows(">= 30")

set terminal pngcairo size 1400,340 font "sans,10"
set output "journal/scaling.png"
set multiplot layout 1,4
set logscale x 2
set xtics (16, 64, 200, 1000)
set xrange [10:1500]
set xlabel "Nodes"
set grid
set key top left Left reverse
set style data linespoints
set style line 1 linecolor "dark-violet" pointtype 7
set style line 2 linecolor "dark-violet" pointtype 6 pointsize 1.4
set style line 3 linecolor "sea-green" pointtype 7
set style line 4 linecolor "sea-green" pointtype 6 pointsize 1.4
set style line 5 linecolor "gray40" dashtype 2

set title "p99 freshness, s"
set yrange [0:8]
plot small using 1:2 title "1 to 3 billion nonzeros" linestyle 1, \
     large using 1:2 title "31 billion, older commit" with points linestyle 2, \
     5 title "target" linestyle 5
set title "Busiest node in rounds, MB/s"
set yrange [0:*]
plot small using 1:3 notitle linestyle 1, large using 1:3 notitle with points linestyle 2
set title "All traffic, bytes an entry"
set yrange [0:1200]
plot small using 1:4 notitle linestyle 1, large using 1:4 notitle with points linestyle 2, \
     1000 title "target" linestyle 5
set title "Load, max/mean"
set yrange [1:1.4]
plot small using 1:5 title "stored" linestyle 1, large using 1:5 notitle with points linestyle 2, \
     small using 1:6 title "arriving" linestyle 3, large using 1:6 notitle with points linestyle 4
unset multiplot
