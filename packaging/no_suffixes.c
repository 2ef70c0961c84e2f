// Takes the place of libpsl in the bundle and the wheel. curl asks that library only whether a cookie is for
// a public suffix, and Cairn takes no cookies, but it brings 36 MB of ICU into every process. Told that there
// is no list, curl would reject them. See journal/old-systems.md.

const void* psl_builtin(void) { return 0; }
const void* psl_latest(const char* file) { return (void)file, (void*)0; }
void psl_free(void* list) { (void)list; }
int psl_check_version_number(int wanted) { return (void)wanted, 0; }
int psl_is_public_suffix(const void* list, const char* domain) { return (void)list, (void)domain, 1; }
int psl_is_cookie_domain_acceptable(const void* list, const char* host, const char* domain) {
  return (void)list, (void)host, (void)domain, 0;
}
