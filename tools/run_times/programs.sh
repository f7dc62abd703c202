#!/bin/sh
# programs.sh PROGRAM SCALE
# Runs a program that knows nothing of fairfetch, and prints a digest of its results.
# Each needs about 8 MiB for each unit of SCALE. Input files are kept in the current folder.
set -eu
scale=$2

# sort_lines FILE AWK-PROGRAM
sort_lines() {
  [ -e "$1" ] || awk -v scale="$scale" "BEGIN { srand(1); $2 }" >"$1"
  LC_ALL=C sort --buffer-size=4G --parallel=1 "$1" | md5sum
}

case $1 in
  sort) # Twenty hosts' logs, one after another, each in order of time.
    sort_lines "logs-$scale.txt" 'for (host = 0; host < 20; host++)
      for (time = line = 0; line < scale * 2500; line++)
        printf "%012d host%02d %090d\n", time += rand() * 1000, host, line'
    ;;
  shuffled) # Records of 1 KB with random keys.
    sort_lines "records-$scale.txt" 'for (line = 0; line < scale * 8000; line++)
      printf "%09d %01000d\n", rand() * 1e9, line'
    ;;
  sqlite)
    sqlite3 :memory: "
      CREATE TABLE sales(id INTEGER PRIMARY KEY, customer, day, amount, note);
      INSERT INTO sales SELECT value, value * 2654435761 % 100003, value / 500,
        value * 7919 % 10000, printf('%0150d', value) FROM generate_series(1, $scale * 45000);
      CREATE INDEX by_customer ON sales(customer);
      SELECT count(*), sum(amount) FROM sales WHERE note LIKE '%77%';
      SELECT day % 7, sum(amount) FROM sales WHERE amount > 9000 GROUP BY 1;
      UPDATE sales SET amount = amount + 1 WHERE day % 4 = 0;
      SELECT sum(amount) FROM sales WHERE customer BETWEEN 500 AND 600;
      SELECT id, amount FROM sales ORDER BY amount DESC, id LIMIT 3;" | md5sum
    ;;
  graph)
    OPENBLAS_NUM_THREADS=1 /usr/bin/python3 "$(dirname "$0")/graph.py" "$scale"
    ;;
  diff) # Two versions of a file, with one line in a thousand changed.
    for version in 1 2; do
      [ -e "text-$scale-$version" ] || awk -v scale="$scale" -v version=$version 'BEGIN {
        for (line = 0; line < scale * 8000; line++)
          printf "%d %0450d\n", line % 1000 == 500 ? version : 0, line }' >"text-$scale-$version"
    done
    diff "text-$scale-1" "text-$scale-2" | md5sum
    ;;
  perl) # Builds a hash of long strings, and reads it in the order of its keys.
    # shellcheck disable=SC2016 # Perl expands it.
    perl -MDigest::MD5 -e 'srand 1; my %rows; my $sum = Digest::MD5->new;
      $rows{int rand 1e9} = $_ x (3000 / length) for 1 .. $ARGV[0] * 2500;
      $sum->add($_) for @rows{sort keys %rows}; print $sum->hexdigest, "\n"' "$scale"
    ;;
  kmeans | columns | blobs | volume | merge)
    OPENBLAS_NUM_THREADS=1 /usr/bin/python3 "$(dirname "$0")/arrays.py" "$1" "$scale"
    ;;
esac
