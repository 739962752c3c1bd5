#!/usr/bin/env python3
"""sw.py NAME WINDOW conf...: cycles the settings; sw.py NAME: reports"""
import sys,time,csv,os,collections,statistics as st,random
import glob,subprocess
def cpu():
    r=[0,0,0,0]
    for l in subprocess.run(['ps','-eo','pid=,args='],capture_output=True,text=True).stdout.splitlines() if not pids else []:
        if f'/tmp/trial/r/{n}/' in l and ' server ' in l: found.add(l.split()[0])
    if len(found)>=2 and os.path.exists(f'/tmp/trial/r/{n}/timeline.csv') and ',warm-up,' in open(f'/tmp/trial/r/{n}/timeline.csv').read(): pids.update(found)
    for p in pids:
        for t in glob.glob(f'/proc/{p}/task/*'):
            try: c=open(t+'/comm').read(); a=open(t+'/schedstat').read().split()
            except OSError: continue
            if c.startswith('wayline'): r['control' in c]+=int(a[0]); r[2+('control' in c)]+=int(a[2])
    return r
pids=set(); found=set()
n=sys.argv[1]; log=f'/tmp/trial/{n}.sw'
if len(sys.argv)>2:
    w=int(sys.argv[2]); out=open(log,'w'); confs=sys.argv[3:]; t0=time.time()
    while not os.path.exists(f'/tmp/trial/r/{n}.json') and time.time()-t0<1500:
        random.shuffle(confs)
        for c in confs:
            open(f'/tmp/trial/{n}.conf','w').write(c); print(time.time(),c,*cpu(),sep=',',file=out,flush=True); time.sleep(w)
else:
    sw=[(float(l.split(',')[0]),l.strip().split(',')[1]) for l in open(log)]
    rows=[r for r in csv.DictReader(open(f'/tmp/trial/r/{n}/timeline.csv')) if r['phase']=='measure' and int(r['unix_time'])>sw[0][0]+2]
    d=collections.defaultdict(list)
    for r in rows:
        t=int(r['unix_time'])+.5
        a=[x for x in sw if x[0]<=t-1.6][-1]; b=[x for x in sw if x[0]<=t][-1]
        if a==b and r['wait_p50_ms'] and r['server_cpu_ms']: d[a[1]].append(r)
    for c,rs in sorted(d.items()):
        S=lambda k:sum(float(r[k] or 0) for r in rs); M=lambda k:st.median(float(r[k]) for r in rs)
        print(f"{c:28} n={len(rs):3} cpu={1000*S('server_cpu_ms')/S('cycles'):5.0f} med={st.median(1000*float(r['server_cpu_ms'])/float(r['cycles']) for r in rs):5.0f} wait50={M('wait_p50_ms'):5.0f} wait99={M('wait_p99_ms'):5.0f} ack={st.median(float(r['ack_call_micros'])/float(r['ack_calls'])/1000 for r in rs):5.0f} seg={S('server_tcp_segments')/S('cycles'):5.1f} cmd={S('commands')/S('cycles'):.2f} gen={1000*S('generator_cpu_ms')/S('cycles'):4.0f}")
    L=[l.strip().split(',') for l in open(log)]; e=collections.defaultdict(list); t0=int(rows[0]['unix_time']); t1=int(rows[-1]['unix_time'])
    rate=sum(float(r['cycles']) for r in rows)/len(rows)
    for a,b in zip(L,L[1:]):
        if len(a)>2 and t0<float(a[0]) and float(b[0])<t1: e[a[1]].append([(int(y)-int(x))/(float(b[0])-float(a[0])) for x,y in zip(a[2:],b[2:])])
    for c,v in sorted(e.items()): print(f"{c:28} loops={st.mean(x[0] for x in v)/rate/1000:4.0f} control={st.mean(x[1] for x in v)/rate/1000:4.0f} switches/s={st.mean(x[2] for x in v):.0f},{st.mean(x[3] for x in v):.0f}",[round((x[0]+x[1])/rate/1000) for x in v])
