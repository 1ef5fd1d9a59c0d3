package org.chainmail.wire.transport;
import java.nio.file.*; import java.util.*;
public final class Ab {
  public static long due; public static volatile long longest=3000000; public static volatile double tooBusy=.8; public static volatile boolean nap; public static final java.util.concurrent.atomic.AtomicLongArray h=new java.util.concurrent.atomic.AtomicLongArray(8); public static void note(int at,long ns,int n){h.addAndGet(at,ns/1000*n); if(ns>4000000)h.addAndGet(at+1,n); if(ns>8000000)h.addAndGet(at+2,n); h.addAndGet(at+3,n);} public static volatile long turn=1_000_000; public static volatile boolean sticky, defer, old, phases;
  public static final java.util.concurrent.atomic.LongAdder frames=new java.util.concurrent.atomic.LongAdder(), writes=new java.util.concurrent.atomic.LongAdder();
  static long[] cpu() throws Exception { long[] r=new long[15];
    for (Path p: tasks) { String[] s=Files.readString(p.resolve("schedstat")).trim().split(" "); int k=kinds.get(p); r[k]+=Long.parseLong(s[0]); r[k==2?4:3]+=Long.parseLong(s[1]); }
    for(int k=0;k<8;k++) r[7+k]=h.get(k); r[5]=frames.sum(); r[6]=System.nanoTime(); return r; }
  static List<Path> tasks=new ArrayList<>(); static Map<Path,Integer> kinds=new HashMap<>();
  static void find() throws Exception { tasks.clear();
    for (var h: ProcessHandle.allProcesses().toList()) { boolean tun=h.info().commandLine().orElse("").contains("mesh0d"); if(!tun && h.pid()!=ProcessHandle.current().pid()) continue;
      try (var l=Files.list(Path.of("/proc/"+h.pid()+"/task"))) { for (Path p: l.toList()) { try { String c=Files.readString(p.resolve("comm")); int k=tun?2:c.startsWith("links")?0:c.startsWith("gateway")?1:-1; if(k>=0){tasks.add(p);kinds.put(p,k);} } catch(Exception e){} } } } }
  static { String v=System.getProperty("ab"); if (v!=null) Thread.ofPlatform().daemon().start(() -> { String[] vs=v.split(",");
    for (int i=0;;i++) try { if(i%(40*vs.length)==0) find(); String x=vs[i%vs.length]; turn=(x.charAt(0)-'0')*1_000_000L; sticky=x.contains("s"); longest=x.contains("L")?6000000:3000000; tooBusy=x.contains("B")?.93:.8; nap=x.contains("n"); old=x.contains("o"); phases=x.contains("p");
      Thread.sleep(15); long[] a=cpu(); Thread.sleep(185); long[] b=cpu(); StringBuilder o=new StringBuilder("AB "+x); for(int k=0;k<15;k++) o.append(" ").append(b[k]-a[k]); System.err.println(o); } catch(Exception e) { try{Thread.sleep(100);}catch(Exception f){} } }); }
}
