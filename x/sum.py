import sys,glob,re,collections
t=collections.Counter();n=0
for f in glob.glob(sys.argv[1]+'/*'):
    for l in open(f):
        if l.count('w=0')==2 and l.count('len=')==2 and l.endswith('\n'):
            n+=1; p=l.split('|')
            for k,v in re.findall(r'(\w+)=([\d.]+)',p[0]): t[k]+=float(v)
            for i in (1,2):
                for k,v in re.findall(r'(\w+)=([\d.]+)',p[i]): t[k+str(i)]+=float(v)
print('   ',' '.join(f"{k}={v/max(n,1):.1f}" for k,v in t.items()))
