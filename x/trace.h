#pragma once
#include <cstdio>
#include <cstdlib>
#include <string>
#include <unistd.h>
inline FILE* tr_file(){ static FILE* g=[]()->FILE*{const char*d=getenv("FF_TRACE"); if(!d) return nullptr; FILE*f=fopen((std::string(d)+"/"+std::to_string(getpid())).c_str(),"w"); if(f) setvbuf(f,nullptr,_IOLBF,1<<16); return f;}(); return g;}
#define TR(fmt, ...) do{ if(FILE* f_=tr_file()) fprintf(f_,"%ld " fmt "\n", long(now/1000), __VA_ARGS__);}while(0)
inline double knob(const char* n,double d=0){const char*v=getenv(n);return v?atof(v):d;}
#define KNOB(n,d) ([]{static const double v=knob(n,d);return v;}())
