/* In a program that is compiled with GRACETREE_CHECKED and AddressSanitizer, has the library show the
 * sanitizer each anonymous domain's heap. The other headers include this. */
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

/* It comes before the program's own static objects. */
__attribute__((constructor(200))) static void gracetree_begin_address_checks(void) {
  gracetree_check_addresses();
}
#endif

#endif
