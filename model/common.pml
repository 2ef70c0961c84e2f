/* What the models share. Each is one loop of atomic steps, so Spin tries every order of them. */

/* A rule is in force unless the search was built with, say, -DWITHOUT=its_name+another. */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(name) (((WITHOUT) & name) == 0)

/* Spin prints only the expression that failed, so each promise is a variable with a telling name. */
#define promise(name, condition) name = (condition); assert(name)

/* With -DGOAL=its_name, reaching a goal is reported as a failure of `unreached`. */
#ifndef GOAL
#define GOAL 0
#endif
#define goal(name, condition) promise(unreached, GOAL != name || !(condition))
hidden byte unreached;

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
