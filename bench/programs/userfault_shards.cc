// toy HANDLERS UFFDS THREADS DELAY_US RUN SPIN: threads touch fresh pages; handlers answer after a delay.
#include <bits/stdc++.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <fcntl.h>
using namespace std; using C=chrono::steady_clock;
int main(int,char**v){int H=atoi(v[1]),U=atoi(v[2]),T=atoi(v[3]),D=atoi(v[4]),R=atoi(v[5]),MODE=atoi(v[6]);
 size_t P=8192*R,N=(size_t(1)<<30)/P,S=N/U; char*m=(char*)mmap(0,N*P+P,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0); m=(char*)((uintptr_t(m)+P-1)/P*P);
 madvise(m,N*P,MADV_NOHUGEPAGE); memset(m,1,N*P); madvise(m,N*P,MADV_DONTNEED);
 vector<int> fd; for(int u=0;u<U;u++){int f=syscall(SYS_userfaultfd,O_NONBLOCK);uffdio_api a{UFFD_API};ioctl(f,UFFDIO_API,&a);uffdio_register r{{uintptr_t(m)+u*S*P,S*P},UFFDIO_REGISTER_MODE_MISSING};if(ioctl(f,UFFDIO_REGISTER,&r))return 1;fd.push_back(f);}
 vector<size_t> o(N);iota(o.begin(),o.end(),0);shuffle(o.begin(),o.end(),mt19937(1));
 atomic<bool> stop=0; vector<thread> hs,ts; atomic<long> ns=0,cnt=0; vector<vector<int>> w(T);
 auto fill=[&](int f,uintptr_t a,char*b){*(uintptr_t*)b=a;uffdio_copy c{a,uintptr_t(b),P,0};ioctl(f,UFFDIO_COPY,&c);};
 auto t0=C::now();
 if(MODE==1){ for(int h=0;h<H;h++)hs.emplace_back([&,h]{vector<char>b(P);auto t=C::now();for(size_t i=h*N/H;i<(h+1)*N/H;i++)fill(fd[i/S],uintptr_t(m)+i*P,b.data());ns+=(C::now()-t).count();}); for(auto&h:hs)h.join();
  double s=(C::now()-t0).count()/1e9; for(size_t i=0;i<N/H*H;i++)if(*(uintptr_t*)(m+i*P)!=uintptr_t(m)+i*P)return 2; printf("copy H%d run%d: %.0fk/s %.2fus\n",H,R,N*R/s/1e3,ns/1e3/N/R);return 0;}
 for(int h=0;h<H;h++)hs.emplace_back([&,h]{int f=fd[h%U];deque<pair<C::time_point,uintptr_t>>q;vector<char>b(P);uffd_msg g[4];long n=0,c=0;
  while(!stop){int k=read(f,g,sizeof g);auto t=C::now();for(int i=0;i<k/int(sizeof*g);i++)q.push_back({t+D*1us,g[i].arg.pagefault.address/P*P});
   for(int j=0;j<2&&!q.empty()&&q.front().first<=t;j++){auto a=C::now();fill(f,q.front().second,b.data());n+=(C::now()-a).count();c++;q.pop_front();}
   if(k<=0)while(C::now()<t+3us);} ns+=n;cnt+=c;});
 for(int t=0;t<T;t++)ts.emplace_back([&,t]{for(size_t i=t;i<N;i+=T){char*p=m+o[i]*P;auto a=C::now();if(*(volatile uintptr_t*)p!=uintptr_t(p))abort();w[t].push_back((C::now()-a)/1us);}});
 vector<thread> sp; if(MODE==2)for(int i=0;i<32;i++)sp.emplace_back([&]{sched_param p{};sched_setscheduler(0,SCHED_IDLE,&p);while(!stop)__builtin_ia32_pause();});
 for(auto&t:ts)t.join(); double s=(C::now()-t0).count()/1e9; stop=1; for(auto&h:hs)h.join(); for(auto&h:sp)h.join();
 vector<int> a;for(auto&x:w)a.insert(a.end(),x.begin(),x.end());sort(a.begin(),a.end());
 printf("H%d U%d m%d: %.0fk/s fill %.1fus p50 %d p99 %d\n",H,U,MODE,N/s/1e3,ns/1e3/cnt,a[a.size()/2],a[a.size()*99/100]);}
