/* If a program is compiled with GRACETREE_CHECKED and AddressSanitizer, this header makes the library tell
 * the sanitizer which blocks of each anonymous domain are in use. The other headers include it. */
#ifndef GRACETREE_ADDRESS_CHECKS_H
#define GRACETREE_ADDRESS_CHECKS_H

#if defined(__has_feature)
#if __has_feature(address_sanitizer)
#define GRACETREE_ADDRESS_SANITIZER
#endif
#endif

#if defined(__SANITIZE_ADDRESS__) || defined(GRACETREE_ADDRESS_SANITIZER)
#ifdef __cplusplus
extern "C"
#endif
    void
    gracetree_check_addresses(void);

/* The priority makes this run before the program's own static objects are constructed. */
__attribute__((constructor(200))) static void gracetree_begin_address_checks(void) {
  gracetree_check_addresses();
}
#endif

#endif
