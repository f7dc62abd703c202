#!/bin/bash
cd "$(dirname "$0")"
X=boost=3,spare=3,late=3
PYTHONPATH=$PWD/python OMP_NUM_THREADS=1 build/bench/bin/python tools/whole_programs/trial.py 260 $X base $X,cls=2 off,$X $X base $X,cls=2 $X,cls=6
./blocks.sh 0 2 3 0 2 3
WIDTH=22 ./loop.sh serving 4 0.25 0 3
WIDTH=22 ./loop.sh training 4 0.25 0 2 3
WIDTH=22 ./loop.sh graph 4 0.25 0 3
