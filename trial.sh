#!/bin/bash
# The first call runs the variants. Each call prints the next 1,990 characters of what they said.
cd "$(dirname "$0")"
[[ -e ../trial.out ]] || { echo 0 >../trial.at; PYTHONPATH=$PWD/python OMP_NUM_THREADS=1 timeout 850 build/bench/bin/python tools/whole_programs/trial.py "$@" >../trial.out 2>&1; }
at=$(cat ../trial.at); echo $((at + 1990)) >../trial.at
tail -c +$((at + 1)) ../trial.out | head -c 1990
