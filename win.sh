#!/bin/bash
# servers' threads while steps are taken; ns for each of 15.8M rows at 1500 Hz
perf script -i $1 -F comm,time,ip,sym,dso 2>/dev/null | python3 -c '
import sys,collections as C
L=[]
for l in sys.stdin:
    p=l.split()
    if len(p)>4 and p[1].endswith(":"): L.append((p[0],float(p[1][:-1])," ".join(p[3:-1]).replace("ff::","").replace("(anonymous namespace)::","")[:60],"K" if "kernel" in p[-1] else "U"))
w=[x[1] for x in L if "descend" in x[2] and x[0] in("ff-write","ff-bulk")]
L=[x for x in L if w[0]<x[1]<w[-1]]; f=1e9/1500/15.8e6
print(round(w[-1]-w[0],2),"s",[(k,round(v*f)) for k,v in C.Counter((x[0],x[3]) for x in L).most_common(14)])
for k,v in C.Counter(x[3]+" "+x[2] for x in L if x[0]==sys.argv[2]).most_common(int(sys.argv[1])): print(f"{v*f:.0f}",k,end="; ")' $2 ${3:-ff-write}
