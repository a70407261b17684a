import collections, glob, os, sys
d=sys.argv[1]
procs={}
for p in sorted(glob.glob(d+'/*-*')):
    procs[os.path.basename(p)]=[l.split() for l in open(p) if l.endswith('\n')]
t0,t1=[int(x) for x in open(d+'/times').read().split()]
def age(rows):
    r=[x for x in rows if x[0]=='T' and x[2]=='@accept']
    return sum(int(x[3]) for x in r)/max(1,sum(int(x[4]) for x in r))
servers=sorted([n for n in procs if n[0]=='s'],key=lambda n:(not any(x[2]=='queue' for x in procs[n]),age(procs[n])))
names=dict(zip(servers,'HMT')); names.update(zip([n for n in procs if n[0]=='b'],'abcd'))
events=[]
for n,label in names.items():
    events+=[(int(r[1])-t0,label+r[2],int(r[3])) for r in procs[n] if r[0]=='E' and t0<int(r[1])<t1+500000]
    if label=='b': continue
    rows=[r for r in procs[n] if t0+500000<int(r[1])<t1]
    s=collections.defaultdict(lambda:[0,0])
    for r in rows:
        if r[0]=='T': s[r[2]][0]+=int(r[3]); s[r[2]][1]+=int(r[4])
    m=[r for r in rows if r[0]=='M']; secs=(int(m[-1][1])-int(m[0][1]))/1e6
    D=lambda i:float(m[-1][i])-float(m[0][i])
    print(label,f'{(D(20)+D(21))/100/secs:.1f}c'+(f' gc={D(2):.0f}/{D(5)/secs:.2f} alloc={D(3)/secs/1e6:.0f} live={int(m[-1][6])>>20} mutex={D(4)/secs:.1f}' if label=='H' else ''),
      *[f'{k}={v[0]/1e7/secs:.0f}%' if k[0]=='*' else f'{k}={v[0]/v[1]/1e3:.0f}' for k,v in s.items() if k!='*mark'])
slow=sorted(e for e in events if e[1][1:]=='slow')
groups=[]
for t,_,dur in slow:
    if groups and t-groups[-1][1]<50000: g=groups[-1]; g[0]=min(g[0],t-dur); g[1]=t; g[2]+=1; g[3]=max(g[3],dur)
    else: groups.append([t-dur,t,1,dur])
if slow: print('slow',len(slow),'in',len(groups))
for a,b,c,m in sorted(sorted(groups,key=lambda g:-g[2])[:int(os.environ.get('GROUPS_SHOWN',3))]):
    w={}
    for t,k,dur in sorted(events):
        if a-10000<t<b+15000 and k[1:]!='slow' and k[1]!='P': w[k]=max(w.get(k,0),dur//1000)
    print(f'{a/1e6:.2f}s+{(b-a)//1000} n={c} max={m//1000}',*[f'{k}{v or ""}' for k,v in w.items()])
