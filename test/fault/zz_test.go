package fault
import ("testing";"fmt";"flag";"context";"os";"net/http";"io";"time"
"github.com/stretchr/testify/require"
"github.com/kolvana/realmlog/internal/fleet")
var zzN = flag.Int("zz.n", 8, "")
var zzB = flag.Int("zz.mib", 17, "")
func TestZZBulk(t *testing.T) {
 for i := range *zzN { t.Run(fmt.Sprint(i), func(t *testing.T) { t.Parallel()
  f := lastingFault{name:"none", bytesDuring: *zzB<<20, inject: func(_ context.Context, x faultTarget) (func() error, error) {
 if i==0 { for _, n := range x.realm.Nodes { go func(){ time.Sleep(12*time.Second); for k,u := range map[string]string{"gor":"/debug/pprof/goroutine?debug=1","met":"/metrics"} { if r,err:=http.Get("http://"+n.HTTPAddress+u); err==nil { b,_:=io.ReadAll(r.Body); os.WriteFile(os.Getenv("TMPDIR")+"/"+n.Name+"."+k,b,0o644)} } }() }}
 return func() error {return nil}, nil }}
  r := [2]string{fleet.FormatSiteName(1), fleet.HQ}
  require.NoError(t, runLastingFault(t, f, []int{2}, r[i%2], r[1-i%2]))
 })}
}
