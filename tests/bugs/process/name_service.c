/* A name service that, like sssd's, keeps a socket, and its machine's cache open and mapped. It knows one user. */
#include <fcntl.h>
#include <nss.h>
#include <pwd.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

enum nss_status _nss_site_getpwuid_r(uid_t id, struct passwd *user, char *room, size_t size, int *error) {
    static const char *cache;
    if (!cache) {
        socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
        cache = mmap(0, 4096, PROT_READ, MAP_SHARED, open("/var/cache/users", O_RDONLY | O_CLOEXEC), 0);
    }
    while (getenv("SILENT_WHILE") && !access(getenv("SILENT_WHILE"), F_OK)) usleep(20000);
    if (id != 5001 || cache == MAP_FAILED) return NSS_STATUS_NOTFOUND;
    *user = (struct passwd){strcpy(room, cache), "x", id, id, "", "/", "/bin/sh"};
    return NSS_STATUS_SUCCESS;
}
